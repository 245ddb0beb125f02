import { ClockBound, nowMs, nowUs } from "./clock.js";
import type { Frame } from "./frame.js";
import {
  type Credentials,
  openAudio,
  Reply,
  Request,
  readCredentials,
  readPong,
  readStandby,
  readWelcome,
  type Standby,
  type Welcome,
  writePing,
} from "./listen-wire.js";
import type { Network } from "./network.js";
import { type Dial, Role, Session } from "./session.js";
import { type Reader, type Reason, Writer } from "./wire.js";

const PING_MS = 2000;
const PING_AGAIN_MS = 250;
const SLACK_MS = 50;

export interface SeatEvents {
  onWelcome(seat: Seat, welcome: Welcome): void;
  onStandby(seat: Seat, standby: Standby): void;
  onRenewed(seat: Seat, credentials: Credentials): void;
  onMove(seat: Seat, leaveCell: boolean): void;
  onEnd(seat: Seat, reason: Reason): void;
  onFrame(frame: Frame, ageMs: number, atMs: number): void;
}

/** A listener's session with one voice server, be that its server or its standby. */
export class Seat {
  readonly session: Session;
  /** When it last showed that it has a feed. */
  fedMs = 0;
  private nextMs = 200;
  private pingedMs = Number.NEGATIVE_INFINITY;
  private answered = false;
  private welcome: Welcome | undefined;
  private readonly clock = new ClockBound();

  constructor(
    network: Network,
    dial: Pick<Dial, "address" | "clusterKey" | "ticket" | "advised" | "body">,
    private readonly events: SeatEvents,
  ) {
    this.session = new Session(network, {
      ...dial,
      role: Role.VOICE,
      onMessage: (message) => this.receive(message),
      onAudio: (datagram) => this.hear(datagram),
    });
  }

  get name(): string | undefined {
    return this.welcome && (this.session.server?.node ?? this.session.dial.advised?.name);
  }

  get overdue(): boolean {
    return nowMs() > this.fedMs + this.nextMs + SLACK_MS;
  }

  get silentMs(): number {
    if (this.session.sentElsewhere) return Number.POSITIVE_INFINITY;
    return nowMs() - Math.max(this.session.heardMs, this.session.dialledMs, this.session.turnMs);
  }

  get pingIsDue(): boolean {
    return this.welcome !== undefined && nowMs() - this.pingedMs > (this.answered ? PING_MS : PING_AGAIN_MS);
  }

  ping(wantsSeat: boolean, other: string, avoid: string, strainMs?: number): void {
    this.pingedMs = nowMs();
    this.answered = false;
    this.session.send(writePing(nowUs(), wantsSeat, other, avoid, strainMs));
  }

  leave(): void {
    this.session.send(Buffer.of(Request.LEAVE));
    this.session.close();
  }

  private receive(message: Reader): void {
    switch (message.u8()) {
      case Reply.WELCOME:
        if (this.welcome) break;
        this.welcome = readWelcome(message);
        this.session.settle();
        this.clock.learn(this.session.helloUs, this.welcome.helloUs);
        this.events.onWelcome(this, this.welcome);
        break;
      case Reply.PONG: {
        const pong = readPong(message);
        this.answered = true;
        this.clock.learn(pong.askedUs, pong.serverUs);
        if (pong.standby) this.events.onStandby(this, pong.standby);
        break;
      }
      case Reply.ADVICE:
        this.events.onStandby(this, readStandby(message));
        break;
      case Reply.MOVE:
        this.events.onMove(this, message.bool());
        break;
      case Reply.CHALLENGE:
        this.session.send(new Writer().u8(Request.PROOF).u64(message.u64()).done());
        break;
      case Reply.RENEWED:
        this.events.onRenewed(this, readCredentials(message));
        break;
      case Reply.END:
        this.events.onEnd(this, message.reason());
        break;
    }
  }

  private hear(datagram: Reader): void {
    if (!this.welcome) return;
    const { head, frames } = openAudio(datagram, this.welcome, this.clock.serverUs(nowUs()));
    if (head.fed) {
      this.fedMs = nowMs();
      this.nextMs = head.nextMs;
    }
    for (const frame of frames) {
      const atMs = nowMs();
      this.events.onFrame(frame, this.clock.ageMs(frame.captureUs, atMs * 1000), atMs);
    }
  }
}
