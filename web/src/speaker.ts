import { Admission } from "./admission.js";
import type { ConnectionState, Options } from "./keeper.js";
import { newestGrant, type Status } from "./line.js";
import { notify } from "./notify.js";
import { Outbox, type SendOptions, type SendResult } from "./outbox.js";
import { RelayError } from "./relay-error.js";
import { keepApart, machines } from "./teammate.js";
import type { Transport } from "./transports.js";
import { baseUrls } from "./urls.js";
import { type Caster, Way } from "./way.js";

export interface SpeakerOptions extends Options {
  /**
   * Confines the microphone to one grant of the floor: that of this number, or the first that its participant holds from
   * now on. The nodes enforce it. By default the speaker is heard under every grant.
   */
  grant?: number | "next";
}

/**
 * Sends a microphone to the room that a speaker's token names. It is heard whenever the application's backend has
 * granted its participant the floor, which `status.onAir` shows.
 *
 * It sends twice, by WebRTC and by WebSocket, to different machines, and the relay airs one of the two. While it is
 * `reconnecting` it may still be heard, since its last connections go on sending. Closing it leaves the microphone open.
 * It ends with `microphone_lost` if the device is unplugged or its permission withdrawn.
 */
export class Speaker {
  readonly #options: SpeakerOptions;
  readonly #caster: Caster;
  readonly #main: Way;
  readonly #backup: Way;
  /** While one transport fails, this is a second way by the other. */
  #standIn: Way | undefined;
  /** The way whose status the application was last given. */
  #reported: Way | undefined;
  #grant: SpeakerOptions["grant"];
  /** For the last grant that its participant was seen to hold. */
  #outbox: Outbox | undefined;
  #state: ConnectionState = "connecting";
  readonly #ended = new AbortController();

  constructor(microphone: MediaStream, options: SpeakerOptions) {
    const [track] = microphone.getAudioTracks();
    if (!track) throw new TypeError("the stream has no audio track");
    const app = Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => (byte % 16).toString(16)).join("");
    this.#options = options;
    this.#grant = options.grant === undefined || options.grant === "next" ? options.grant : checked(options.grant);
    this.#caster = {
      track,
      admission: new Admission(options.token),
      urls: baseUrls(options.url),
      ways: () => this.#ways(),
      app,
      grant: () => this.#grant,
      onNews: (news, line) => {
        if (news.type === "sent" && news.grant === this.#outbox?.grant)
          this.#outbox.onAnswer(line, news.number, news.result);
      },
    };
    this.#main = this.#open(options.transport ?? "webrtc", "main");
    this.#backup = this.#open(options.transport ?? "websocket", "backup");

    const onLost = () => this.#end(new RelayError("microphone_lost"));
    track.addEventListener("ended", onLost, { signal: this.#ended.signal });
    if (track.readyState === "ended") queueMicrotask(onLost);
  }

  /** It is `connected` while any of its ways is. */
  get state(): ConnectionState {
    return this.#state;
  }

  /** That of the way which `status` describes. */
  get transport(): Transport {
    return (this.#leading() ?? this.#main).transport;
  }

  /** Whether the servers answer, and yet WebRTC does not get through. */
  get udpBlocked(): boolean {
    return this.#main.setback?.reason === "udp_blocked";
  }

  /** That of the way which is heard, if any is. Undefined while no server can tell whether one is. */
  get status(): Status | undefined {
    const status = this.#leading()?.status;
    if (!status || (status.yielding && this.#ways().some((way) => way.sendsUnseen))) return undefined;
    return { ...status, standby: machines(this.#ways().filter((way) => way.status?.ready)) > 1 };
  }

  /** Confines the microphone to the grant of this number from now on, as the option `grant` does. */
  bindTo(grant: number): void {
    this.#grant = checked(grant);
    for (const way of this.#ways()) way.rebind();
  }

  /** Sends the room a topic and up to 1,024 bytes, while its participant has the floor. It never rejects. */
  sendMessage(topic: string, data: string | Uint8Array, options: SendOptions = {}): Promise<SendResult> {
    return this.#outbox?.send(topic, data, options) ?? Promise.resolve("no_floor");
  }

  close(): void {
    this.#end();
  }

  #ways(): Way[] {
    return [this.#main, this.#backup, ...(this.#standIn ? [this.#standIn] : [])];
  }

  /** The way that is heard, or would be. A node that has yet to learn of the floor's last change is not asked. */
  #leading(): Way | undefined {
    const grant = Math.max(...this.#ways().map(({ status }) => status?.grant ?? 0));
    const informed = this.#ways().filter(({ status }) => status && newestGrant(status) >= grant);
    return informed.find(({ status }) => status?.onAir) ?? informed.find(({ status }) => status?.late) ?? informed[0];
  }

  #open(transport: Transport, role: "main" | "backup"): Way {
    const way: Way = new Way(this.#caster, transport, role, {
      onState: (state, cause) => this.#onState(way, state, cause),
      onStatus: (status) => this.#onStatus(way, status),
    });
    return way;
  }

  #onState(way: Way, state: ConnectionState, cause?: RelayError): void {
    if (this.#state === "ended" || !this.#ways().includes(way)) return;
    if (state === "ended") way.setback = cause;
    // A browser that cannot encode for a WebSocket does without, unless that leaves it no way at all.
    const isOnlyThisWay = cause?.reason === "unsupported_browser" && way !== this.#main;
    if (state === "ended" && !isOnlyThisWay) {
      this.#end(cause);
    } else if (this.#state === "connecting" && this.udpBlocked && this.#backup.state === "ended") {
      this.#end(this.#backup.setback);
    } else {
      this.#tendStandIn();
      if (this.#ways().some((each) => each.isUp)) this.#setState("connected");
      else this.#setState(this.#state === "connecting" ? "connecting" : "reconnecting", cause);
    }
  }

  #onStatus(way: Way, told: Status): void {
    // Each node settles for itself which grant is the next, so the first to say holds for all.
    if (this.#grant === "next" && told.boundTo) this.bindTo(told.boundTo);
    this.#tendOutbox(told);
    this.#tendStandIn();
    keepApart(this.#ways());
    const [leading, status] = [this.#leading(), this.status];
    if (status && (way === leading || leading !== this.#reported)) {
      this.#reported = leading;
      notify(() => this.#options.onStatus?.(status));
    }
  }

  /** The holder keeps its grant through a hand-off, in which statuses show none. */
  #tendOutbox({ speaker, participant, grant }: Status): void {
    if (speaker === participant && grant > (this.#outbox?.grant ?? 0)) {
      this.#outbox?.close();
      this.#outbox = new Outbox(grant, () => this.#ways().flatMap(({ line }) => line ?? []));
    }
    this.#outbox?.flush();
  }

  #tendStandIn(): void {
    const own = [this.#main, this.#backup];
    const working = own.find((way) => way.isUp);
    const former = this.#standIn;
    if (own.every((way) => way.isUp) && !former?.status?.onAir) {
      this.#standIn = undefined;
    } else if (working && own.some((way) => way.setback && way.transport !== working.transport)) {
      if (!former?.isUp && former?.transport !== working.transport)
        this.#standIn = this.#open(working.transport, "backup");
    }
    if (former !== this.#standIn) former?.close();
  }

  #end(cause?: RelayError): void {
    if (this.#state === "ended") return;
    this.#state = "ended";
    this.#ended.abort();
    this.#outbox?.close();
    this.#outbox = undefined;
    for (const way of this.#ways()) way.close();
    notify(() => this.#options.onState?.("ended", cause));
  }

  #setState(state: ConnectionState, cause?: RelayError): void {
    if (state === this.#state && !cause) return;
    this.#state = state;
    notify(() => this.#options.onState?.(state, cause));
  }
}

function checked(grant: number): number {
  if (!Number.isSafeInteger(grant) || grant < 1)
    throw new TypeError(`a grant is a positive whole number, not ${grant}`);
  return grant;
}
