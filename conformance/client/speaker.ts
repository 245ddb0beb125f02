/** "Speaking" in docs/protocol.md. */
import { nowMs, nowUs } from "./clock.js";
import { randomU64 } from "./crypto.js";
import { Locator, type Relay } from "./door.js";
import { type Frame, JUMPED, MAX_AGE_MS, writeFrame } from "./frame.js";
import { Network } from "./network.js";
import { Role, Session } from "./session.js";
import { type Address, EMPTY, nameOf, type Reader, type Reason, Writer } from "./wire.js";

export const Message = { PING: 0, STATUS: 1, CLOCK: 2, FRAMES: 3, MISSING: 4, GOODBYE: 5, REFUSED: 6 } as const;
const PING_MS = 200;
const REDIAL_MS = 700;
const MAX_FRAMES_BYTES = 1232 - 17 - 16;

export const writeSpeakerHello = (token: string, pass: Buffer, source: bigint, base: number): Buffer =>
  new Writer().text(token).bytes(pass).u64(source).bool(false).varint(base).done();

export const writeSpeakerPing = (base: number, idle: boolean): Buffer =>
  new Writer().u8(Message.PING).varint(base).bool(idle).done(120);

export const writeClock = (asked: bigint): Buffer => new Writer().u8(Message.CLOCK).u64(asked).varint(nowUs()).done();

export function readStatus(reader: Reader) {
  const broker = () => reader.optional(() => reader.address());
  return {
    asked: reader.u64(),
    version: reader.varint(),
    grant: reader.varint(),
    base: reader.varint(),
    highest: reader.varint(),
    brokers: [broker(), broker()],
    pass: reader.bytes(),
  };
}

export const writeFrames = (frames: Frame[]): Buffer =>
  frames.reduce(writeFrame, new Writer().u8(Message.FRAMES)).done();

export interface SpeakerOptions {
  relay: Relay;
  room: string;
  token: string;
  /** Misbehave: go on under the last grant after losing the floor, and go on feeding deposed brokers. */
  stubborn?: boolean;
}

interface Link {
  address: Address;
  working?: Session | undefined;
  dialling?: Session | undefined;
}

export class Speaker {
  /** Why it has stopped for good, if it has. */
  ended: Reason | undefined;
  private grant = 0;
  private base = 0;
  private version = 0;
  private count = 0;
  private jumped = true;
  private offeredMs = Number.NEGATIVE_INFINITY;
  private pass = EMPTY;
  private recent: Frame[] = [];
  private locating = false;
  private closed = false;
  private readonly source = randomU64();
  private readonly network = new Network();
  private readonly locator: Locator;
  private readonly links = new Map<string, Link>();
  private readonly pinger = setInterval(() => this.tick(), PING_MS);
  private readonly repeater = setTimeout(() => this.repeatLast(), 40);
  private repeatsLeft = 0;

  constructor(private readonly options: SpeakerOptions) {
    this.locator = new Locator(this.network, options.relay.doors);
    void this.locate();
  }

  /** Sends a frame that was captured just now, or nothing if it does not have the floor. */
  offer(payload: Buffer, mediaUs: number, durationUs: number): Frame | undefined {
    this.offeredMs = nowMs();
    if (this.grant === 0 || this.base === 0) return undefined;
    const frame = {
      flags: this.jumped ? JUMPED : 0,
      grant: this.grant,
      sequence: this.base + ++this.count,
      mediaUs,
      durationUs,
      captureUs: nowUs(),
      brokerEpoch: 0,
      payload,
    };
    this.recent = [...(this.jumped ? [] : this.young()), frame];
    this.jumped = false;
    this.sendLast();
    this.repeatsLeft = 2;
    this.repeater.refresh();
    return frame;
  }

  close(): void {
    if (this.closed) return;
    this.closed = true;
    clearInterval(this.pinger);
    clearTimeout(this.repeater);
    for (const name of this.links.keys()) this.drop(name);
    this.network.close();
  }

  private young(): Frame[] {
    return this.recent.filter((frame) => nowUs() - frame.captureUs < MAX_AGE_MS * 1000);
  }

  private sendLast(): void {
    const frames = this.recent.slice(-3);
    while (writeFrames(frames).length > MAX_FRAMES_BYTES) frames.shift();
    const message = writeFrames(frames);
    for (const link of this.links.values()) link.working?.send(message);
  }

  private repeatLast(): void {
    if (this.repeatsLeft-- <= 0) return;
    this.sendLast();
    this.repeater.refresh();
  }

  private tick(): void {
    const ping = writeSpeakerPing(this.base, nowMs() - this.offeredMs >= PING_MS);
    let anyAnswers = false;
    for (const link of this.links.values()) {
      link.working?.send(ping);
      if (link.working && nowMs() - link.working.heardMs < REDIAL_MS) anyAnswers = true;
      else if (!link.dialling || nowMs() - link.dialling.dialledMs > 10_000) this.dial(link);
    }
    if (!anyAnswers) void this.locate();
  }

  private async locate(): Promise<void> {
    if (this.locating) return;
    this.locating = true;
    const brokers = await this.locator.brokers(this.options.room);
    this.locating = false;
    if (!this.closed) this.link(brokers);
  }

  private link(brokers: (Address | undefined)[]): void {
    for (const address of brokers) {
      if (!address || this.links.has(nameOf(address))) continue;
      const link = { address };
      this.links.set(nameOf(address), link);
      this.dial(link);
    }
  }

  private drop(name: string): void {
    const link = this.links.get(name);
    link?.working?.send(Buffer.of(Message.GOODBYE));
    link?.working?.close();
    link?.dialling?.close();
    this.links.delete(name);
  }

  private dial(link: Link): void {
    link.dialling?.close();
    const session: Session = new Session(this.network, {
      address: link.address,
      clusterKey: this.options.relay.key,
      role: Role.BROKER,
      body: () => writeSpeakerHello(this.options.token, this.pass, this.source, this.base),
      onMessage: (message) => this.receive(link, session, message),
    });
    link.dialling = session;
  }

  private receive(link: Link, session: Session, message: Reader): void {
    const type = message.u8();
    if (type === Message.STATUS) {
      if (session === link.dialling) {
        session.settle();
        link.working?.close();
        link.working = session;
        link.dialling = undefined;
      }
      const status = readStatus(message);
      session.send(writeClock(status.asked));
      this.adopt(status);
    } else if (type === Message.MISSING) {
      const [first, last] = [message.varint(), message.varint()];
      for (const frame of this.young()) {
        if (frame.sequence >= first && frame.sequence <= last) session.send(writeFrames([frame]));
      }
    } else if (type === Message.REFUSED) {
      const reason = message.reason();
      session.close();
      link[session === link.working ? "working" : "dialling"] = undefined;
      if (reason === "ROOM_ENDED" || reason === "REMOVED") {
        this.ended = reason;
        this.close();
      }
    }
  }

  private adopt(status: ReturnType<typeof readStatus>): void {
    if (status.pass.length > 0) this.pass = status.pass;
    if (status.base > this.base) {
      this.base = status.base;
      this.jumped = true;
    }
    if (status.version < this.version) return;
    this.version = status.version;
    if (status.grant !== this.grant && (status.grant !== 0 || !this.options.stubborn)) {
      this.grant = status.grant;
      this.jumped = true;
    }
    this.link(status.brokers);
    if (this.options.stubborn) return;
    for (const name of this.links.keys()) {
      if (!status.brokers.some((address) => address && nameOf(address) === name)) this.drop(name);
    }
  }
}
