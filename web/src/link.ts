import { type Greeting, Line, type News, type Status } from "./line.js";
import type { MessageStandby } from "./message-standby.js";
import { emptyReading, type Reading } from "./quality.js";
import { RelayError } from "./relay-error.js";
import type { ServerClock } from "./server-clock.js";
import type { Transport } from "./transports.js";

/** A status is due each second, and may wait 200 ms to leave with audio. */
const STATUS_LIFE_MS = 1500;

export interface LinkEvents {
  onStatus?(link: Link, status: Status): void;
  /** A receipt stands in for the link's token for a few minutes. */
  onReceipt?(receipt: string): void;
  /** Called once, when it stops playing. */
  onLost?(link: Link, cause: RelayError): void;
}

/** One connection to one server, from the first attempt until it should be replaced. */
export class Link {
  /** Resolves when this link needs a successor, with the cause. */
  readonly trouble: Promise<RelayError>;
  /** Resolves when it no longer plays, which may be long after that. */
  readonly silent: Promise<void>;
  /** Resolves when a WebSocket of its own has opened. */
  readonly reached: Promise<void>;
  onReached = () => {};
  /** False while it waits for its token. */
  wasDialled = false;
  /** The WebSocket that `openLine` made last. */
  line: Line | undefined;
  /** Whether a WebRTC listener was given a second address, which it may or may not reach. */
  standbyOffered = false;
  /** A WebRTC listener's way to get messages from there. */
  standby: MessageStandby | undefined;
  /** What a listener hears. */
  stream: MediaStream | undefined;
  /** Where that comes from, on WebRTC. */
  receiver: RTCRtpReceiver | undefined;
  /** That of the last status which had one. It outlives the server, since a standby stamps its packets alike. */
  rtpOffset: number | undefined;
  /** One timestamp of that stream, and when its sound was captured, in local time. It outlives the server too. */
  rtpClock: { timestamp: number; capturedMs: number } | undefined;
  latencyMs: () => Promise<number | undefined> = async () => undefined;

  takeReading: () => Promise<Reading> = async () => emptyReading();
  onSurvey: (line: Line) => void = () => {};
  onNews: (news: News, line: Line) => void = () => {};
  onAnswering: (line: Line) => void = () => {};
  onAnswer: (sdp: string, session: string) => void = () => {};

  /** Is shown each status. */
  watcher: (status: Status) => void = () => {};

  readonly #cleanups: (() => void)[] = [];
  #told: { status: Status; atMs: number } | undefined;
  #plays = true;
  #closed = false;
  #fail: (error: RelayError) => void = () => {};
  #fallSilent = () => {};

  constructor(
    readonly transport: Transport,
    private readonly events: LinkEvents = {},
  ) {
    this.trouble = new Promise((resolve) => {
      this.#fail = resolve;
    });
    this.silent = new Promise((resolve) => {
      this.#fallSilent = resolve;
    });
    this.reached = new Promise((resolve) => {
      this.onReached = resolve;
    });
  }

  /** Undefined once the server is lost or overdue, since what it said last may no longer hold. */
  get status(): Status | undefined {
    return this.#told && performance.now() - this.#told.atMs < STATUS_LIFE_MS ? this.#told.status : undefined;
  }

  /** Whether the audio goes on, through the server or its standby. */
  get plays(): boolean {
    return this.#plays;
  }

  get isClosed(): boolean {
    return this.#closed;
  }

  /** Fails with nothing left that is known to play. It stays open, in case something does. */
  lose(error: RelayError): void {
    if (!this.#plays) return;
    this.#plays = false;
    this.#fallSilent();
    this.#fail(error);
    this.events.onLost?.(this, error);
  }

  /** Opens this link's WebSocket, and resolves with its first status. */
  openLine(
    url: URL,
    credential: Greeting,
    onAudio?: (message: ArrayBuffer, clock: ServerClock) => void,
  ): Promise<Line> {
    return new Promise((resolve) => {
      const line: Line = new Line(url, credential, {
        onOpen: this.onReached,
        onAnswer: (sdp, session) => this.onAnswer(sdp, session),
        onAudio: (message) => onAudio?.(message, line.clock),
        onNews: (news) => this.onNews(news, line),
        onAnswering: () => this.onAnswering(line),
        onStatus: (status) => {
          const capturedMs = performance.now() - line.clock.ageMs(status.sentMs ?? 0);
          if (status.rtpNow !== undefined && capturedMs > -Infinity) {
            this.rtpClock = { timestamp: status.rtpNow, capturedMs };
          }
          this.standby?.onStatus(status);
          this.report(status);
          resolve(line);
        },
        onReceipt: (receipt) => this.keep(receipt),
        onSurvey: () => this.onSurvey(line),
        onEnded: (error) => {
          // Behind a load balancer, the socket that follows a session may reach another node than the offer did.
          const owner = error.elsewhere && url.pathname.endsWith("/follow") && `${error.elsewhere}/v1/follow`;
          if (owner && owner !== url.href) return resolve(this.openLine(new URL(owner), credential));
          const isCovered = error.reason === "connection_lost" && this.#told?.status.standby === true;
          this.#told = undefined;
          this.standby?.take();
          if (isCovered) this.#fail(error);
          else this.lose(error);
        },
      });
      this.line = line;
      this.onClose(() => line.close());
    });
  }

  onClose(cleanup: () => void): void {
    if (this.#closed) cleanup();
    else this.#cleanups.push(cleanup);
  }

  close(): void {
    this.#closed = true;
    this.lose(new RelayError("closed"));
    for (const cleanup of this.#cleanups.splice(0)) cleanup();
  }

  report(status: Status): void {
    this.#told = { status, atMs: performance.now() };
    this.rtpOffset = status.rtpOffset ?? this.rtpOffset;
    this.watcher(status);
    if (status.move) this.move();
    this.events.onStatus?.(this, status);
  }

  keep(receipt: string): void {
    this.events.onReceipt?.(receipt);
  }

  /** Asks for a successor, and plays on until that is there. */
  move(): void {
    this.#fail(new RelayError("asked_to_move"));
  }
}
