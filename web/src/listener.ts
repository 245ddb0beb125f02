import { Admission } from "./admission.js";
import { Gate } from "./gate.js";
import { Keeper, type Options } from "./keeper.js";
import type { Status } from "./line.js";
import type { Link } from "./link.js";
import { notify } from "./notify.js";
import { watchPulse } from "./pulse.js";
import { RelayError } from "./relay-error.js";
import type { ServerClock } from "./server-clock.js";
import { SocketPair } from "./socket-pair.js";
import { SocketPlayer } from "./socket-player.js";
import { type Transport, Transports } from "./transports.js";
import { baseUrls } from "./urls.js";
import { delayMeter, negotiate, peerConnection } from "./webrtc.js";

/** A dead server's listeners come back spread over this long, while its standbys carry them. */
const SPREAD_MS = 3000;

/** By then a standby that has the room's feed has taken over, so it is the cell that has none. */
const UNFED_MS = 1500;

/** A standby that was not reached at the start never is. Each new try waits twice as long, since it may stay out of reach. */
const FIRST_STANDBY_WAIT_MS = 4000;

export interface ListenerOptions extends Options {
  /** Called with the room's audio after each connection, for a level meter or a recorder. */
  onStream?(stream: MediaStream): void;
}

/** Plays the room that a token names. Make it in a click handler, or the browser will not let it be heard. */
export class Listener extends Keeper {
  /** The element that plays, for its `volume`, `muted` and `setSinkId`. */
  readonly audio = Object.assign(new Audio(), { autoplay: true });
  readonly #gate = new Gate();
  readonly #onStream: ListenerOptions["onStream"];
  readonly #urls: string[];
  readonly #transports: Transports;
  #turn = 0;
  #unfedSinceMs: number | undefined;
  #standbyWaitMs = FIRST_STANDBY_WAIT_MS;
  #standbyDueMs = Infinity;

  constructor(options: ListenerOptions) {
    const urls = baseUrls(options.url);
    super(new Admission(options.token), { spreadMs: SPREAD_MS, quietAttempts: urls.length }, options);
    this.#onStream = options.onStream;
    this.#urls = urls;
    this.#transports = new Transports(options.transport, urls.length);
  }

  get transport(): Transport {
    return this.link?.plays ? this.link.transport : this.#transports.next;
  }

  /** Whether the servers answer, and yet WebRTC does not get through. */
  get udpBlocked(): boolean {
    return this.#transports.udpBlocked;
  }

  /** From capture to the end of this browser's buffer. Undefined while nobody speaks. */
  async latencyMs(): Promise<number | undefined> {
    return this.link?.latencyMs();
  }

  protected override nextUrl(): string {
    return this.#urls[this.#turn++ % this.#urls.length] ?? "";
  }

  protected override nextTransport(): Transport {
    return this.#transports.next;
  }

  protected override onRefused(refusal: RelayError, isFinal: boolean): "end" | "retry" | "retry now" {
    const tried = this.#transports.next;
    this.#transports.onTrouble(refusal);
    if (this.#transports.next === tried) return isFinal ? "end" : "retry";
    return tried === "webrtc" ? "retry now" : "retry";
  }

  protected override onLost(_link: Link, cause: RelayError): void {
    if (cause.reason !== "connection_lost") this.#transports.onTrouble(cause);
  }

  protected override async dial(link: Link, base: URL, token: string): Promise<void> {
    if (link.transport === "webrtc") {
      const peer = peerConnection(link);
      const delayMs = delayMeter(peer);
      const { receiver } = peer.addTransceiver("audio", { direction: "recvonly" });
      link.stream = new MediaStream([receiver.track]);
      watchPulse(
        link,
        () => receiver.getSynchronizationSources()[0]?.rtpTimestamp,
        () => [link.line],
      );
      link.latencyMs = async () => {
        const here = await delayMs();
        return here === undefined ? undefined : here + (link.status?.ageMs ?? 0);
      };
      return negotiate(link, peer, new URL("whep", base), token);
    }
    const player = new SocketPlayer();
    link.onClose(() => player.close());
    link.stream = player.stream;
    link.latencyMs = async () => player.takeLatencyMs();
    const onAudio = (message: ArrayBuffer, clock: ServerClock) => {
      const frame = this.#gate.admit(message, clock);
      if (frame) player.play(frame, () => clock.ageMs(frame.captureMs));
    };
    return new SocketPair(link, new URL("listen?places", base), token, onAudio, this.#urls).ready;
  }

  protected override onStatus(link: Link, status: Status): void {
    this.#watchStandby(link, status, performance.now());
    this.#watchFeed(link, status, performance.now());
  }

  #watchStandby(link: Link, status: Status, nowMs: number): void {
    if (status.standby) {
      this.#standbyWaitMs = FIRST_STANDBY_WAIT_MS;
      this.#standbyDueMs = Infinity;
    } else if (nowMs >= this.#standbyDueMs) {
      this.#standbyWaitMs *= 2;
      this.#standbyDueMs = Infinity;
      link.move();
    }
  }

  #watchFeed(link: Link, status: Status, nowMs: number): void {
    if (status.speakerState !== "unknown") {
      this.#unfedSinceMs = undefined;
      return;
    }
    this.#unfedSinceMs ??= nowMs;
    if (nowMs - this.#unfedSinceMs >= UNFED_MS) link.lose(new RelayError("unavailable"));
  }

  protected override onLink(link: Link | undefined): void {
    this.#unfedSinceMs = undefined;
    this.#standbyDueMs = link?.standbyOffered ? performance.now() + this.#standbyWaitMs : Infinity;
    if (link) this.#transports.onConnected(link.transport);
    if (link && link.transport !== this.#transports.next) link.move();
    const stream = link?.stream;
    this.audio.srcObject = stream ?? null;
    if (stream) notify(() => this.#onStream?.(stream));
  }
}
