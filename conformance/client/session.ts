/** The handshake and sessions of docs/protocol.md. */
import { nowMs, nowUs } from "./clock.js";
import {
  type Certificate,
  derive,
  encapsulate,
  open,
  randomU64,
  readCertificate,
  type Share,
  seal,
  verify,
} from "./crypto.js";
import type { Network } from "./network.js";
import { type Address, Malformed, Reader, Type, VERSION, Writer } from "./wire.js";

export const Role = { VOICE: 0, BROKER: 2 } as const;
export const Caller = { TOKEN: 0, TICKET: 1 } as const;

const PROBE_BYTES = 400;

export interface Offer {
  cookie: Buffer;
  certificate: Certificate;
  exchangeKey: Buffer;
}

export const writeProbe = (id: bigint, caller: number): Buffer =>
  new Writer().u8(Type.PROBE).u64(id).u8(VERSION).u8(caller).done(PROBE_BYTES);

export function readOffer(reader: Reader, clusterKey: Buffer): Offer {
  if (reader.u8() !== VERSION) throw new Malformed("another version");
  const offer = {
    cookie: reader.raw(16),
    certificate: readCertificate(reader, clusterKey),
    exchangeKey: reader.raw(32),
  };
  verify(offer.certificate.key, "exchange key", offer.exchangeKey, reader.raw(64));
  return offer;
}

export function sessionKeys(id: bigint, cookie: Buffer, secret: Buffer) {
  const context = new Writer().u64(id).raw(cookie).done();
  return { dialer: derive(secret, "dialer key", context), acceptor: derive(secret, "acceptor key", context) };
}

export function writeHello(id: bigint, cookie: Buffer, caller: number, share: Share, body: Buffer): Buffer {
  const head = new Writer().u8(Type.HELLO).u64(id).raw(cookie).u8(caller).bytes(share.share).done();
  return seal(sessionKeys(id, cookie, share.secret).dialer, 0n, head, body);
}

/** The cookie of a hello that needs no offer. */
export const vouchedCookie = (id: bigint, voucher: Buffer): Buffer =>
  derive(voucher, "cookie", new Writer().u64(id).done()).subarray(0, 16);

/** It is as long as a probe, which the server takes it for if the voucher is no good. */
export function writeVouchedHello(id: bigint, voucher: Buffer, ticket: Share, body: Buffer): Buffer {
  const write = (padded: Buffer) => writeHello(id, vouchedCookie(id, voucher), Caller.TICKET, ticket, padded);
  return write(Buffer.concat([body, Buffer.alloc(Math.max(0, PROBE_BYTES - write(body).length))]));
}

export const writeSealed = (id: bigint, key: Buffer, counter: bigint, message: Buffer): Buffer =>
  seal(key, counter, new Writer().u8(Type.SEALED).u64(id).u64(counter).done(), message);

/** Refuses a counter that was seen, or is 64 or more below the highest. */
export class ReplayWindow {
  private highest = 0n;
  private seen = 1n;

  admit(counter: bigint): boolean {
    const behind = this.highest - counter;
    if (behind < 0n) {
      this.seen = -behind < 64n ? BigInt.asUintN(64, this.seen << -behind) | 1n : 1n;
      this.highest = counter;
      return true;
    }
    if (behind >= 64n || (this.seen >> behind) & 1n) return false;
    this.seen |= 1n << behind;
    return true;
  }
}

export interface Dial {
  address: Address;
  clusterKey: Buffer;
  role: number;
  ticket?: Share | undefined;
  /** What its server said of this one. */
  advised?: { name: string; voucher: Buffer } | undefined;
  body(): Buffer;
  onMessage(message: Reader): void;
  onAudio?(datagram: Reader): void;
}

export class Session {
  readonly id = randomU64();
  readonly dialledMs = nowMs();
  /** When a message last opened; 0 while the handshake lasts. */
  heardMs = 0;
  /** When a busy server's turn for us comes. */
  turnMs = 0;
  /** The server has no seat, and its cell has. */
  sentElsewhere = false;
  /** When the first hello went out. */
  helloUs = 0;
  server: Certificate | undefined;
  private keys: { dialer: Buffer; acceptor: Buffer } | undefined;
  private sent = 0n;
  private readonly window = new ReplayWindow();
  readonly caller: number;
  private unanswered: Buffer;
  private timer: NodeJS.Timeout | undefined;

  constructor(
    private readonly network: Network,
    readonly dial: Dial,
  ) {
    this.caller = dial.ticket ? Caller.TICKET : Caller.TOKEN;
    this.unanswered = writeProbe(this.id, this.caller);
    if (dial.ticket && dial.advised?.voucher.length) {
      this.helloUs = nowUs();
      this.keys = sessionKeys(this.id, vouchedCookie(this.id, dial.advised.voucher), dial.ticket.secret);
      this.unanswered = writeVouchedHello(this.id, dial.advised.voucher, dial.ticket, dial.body());
    }
    network.expect(this.id, (type, datagram) => this.receive(type, datagram));
    this.repeat(120);
  }

  send(message: Buffer): void {
    if (!this.keys || this.heardMs === 0) return;
    this.network.send(this.dial.address, writeSealed(this.id, this.keys.dialer, ++this.sent, message));
  }

  /** Ends the handshake's repeats. */
  settle(): void {
    clearTimeout(this.timer);
  }

  close(): void {
    this.settle();
    this.network.forget(this.id);
  }

  private repeat(afterMs: number): void {
    this.network.send(this.dial.address, this.unanswered);
    this.wait(afterMs, Math.min(afterMs * 1.5, 500));
  }

  private wait(ms: number, thenMs: number): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(() => this.repeat(thenMs), ms);
  }

  private receive(type: number, datagram: Reader): void {
    if (type === Type.OFFER && !this.server && this.heardMs === 0) {
      this.accept(readOffer(datagram, this.dial.clusterKey));
    } else if (type === Type.AUDIO) {
      this.dial.onAudio?.(datagram);
    } else if (type === Type.BUSY && this.heardMs === 0) {
      const awayMs = datagram.u16();
      this.turnMs = nowMs() + awayMs;
      this.sentElsewhere = awayMs === 0;
      if (this.sentElsewhere) this.settle();
      else this.wait(awayMs, 120);
    } else if (type === Type.SEALED && this.keys) {
      const counter = datagram.u64();
      const message = open(this.keys.acceptor, counter, datagram);
      if (!this.window.admit(counter)) return;
      this.heardMs = nowMs();
      this.dial.onMessage(new Reader(message));
    }
  }

  private accept({ cookie, certificate, exchangeKey }: Offer): void {
    if (!certificate.roles.includes(this.dial.role)) throw new Malformed("a node of another role");
    const share = this.dial.ticket ?? encapsulate(exchangeKey);
    this.server = certificate;
    this.helloUs = nowUs();
    this.keys = sessionKeys(this.id, cookie, share.secret);
    this.unanswered = writeHello(this.id, cookie, this.caller, share, this.dial.body());
    this.repeat(120);
  }
}
