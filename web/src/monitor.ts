import { Admission } from "./admission.js";
import { Gate } from "./gate.js";
import type { ConnectionState, Events, Options } from "./keeper.js";
import type { Status } from "./line.js";
import { type Earpiece, MonitorWay } from "./monitor-way.js";
import { notify } from "./notify.js";
import type { RelayError } from "./relay-error.js";
import { SocketPlayer } from "./socket-player.js";
import { keepApart, machines } from "./teammate.js";
import { baseUrls } from "./urls.js";

/**
 * Plays the other voices of a stage to the voice that a speaker's token names, however that voice speaks. It is silent
 * while its participant is not on the stage. Make it after a click, or the browser will not let it be heard.
 */
export class Monitor {
  /** The element that plays, for its `volume`, `muted` and `setSinkId`. */
  readonly audio = Object.assign(new Audio(), { autoplay: true });
  readonly #events: Events;
  readonly #earpiece: Earpiece;
  readonly #main: MonitorWay;
  /** While its participant is on the stage, the same audio comes through a second machine. */
  #backup: MonitorWay | undefined;
  #player: SocketPlayer | undefined;
  #state: ConnectionState = "connecting";

  constructor(options: Omit<Options, "transport">) {
    this.#events = options;
    this.#earpiece = {
      urls: baseUrls(options.url),
      admission: new Admission(options.token),
      gate: Object.assign(new Gate(), { ownVoice: "" }),
      ways: () => this.#ways(),
      player: () => this.#openPlayer(),
    };
    this.#main = this.#open("main");
  }

  /** It is `connected` while either of its ways is. */
  get state(): ConnectionState {
    return this.#state;
  }

  /** Undefined unless a server is in touch. */
  get status(): Status | undefined {
    const told = this.#ways().filter((way) => way.status);
    const status = told[0]?.status;
    return status && { ...status, standby: machines(told) > 1 };
  }

  close(): void {
    this.#end();
  }

  #ways(): MonitorWay[] {
    return this.#backup ? [this.#main, this.#backup] : [this.#main];
  }

  #open(role: "main" | "backup"): MonitorWay {
    const way: MonitorWay = new MonitorWay(this.#earpiece, role, {
      onState: (state, cause) => this.#onState(way, state, cause),
      onStatus: () => this.#onStatus(way),
    });
    return way;
  }

  #openPlayer(): SocketPlayer {
    if (!this.#player) {
      this.#player = new SocketPlayer();
      this.audio.srcObject = this.#player.stream;
    }
    return this.#player;
  }

  #onState(way: MonitorWay, state: ConnectionState, cause?: RelayError): void {
    if (this.#state === "ended" || !this.#ways().includes(way)) return;
    if (state === "ended") this.#end(cause);
    else if (this.#ways().some((each) => each.isUp)) this.#setState("connected");
    else this.#setState(this.#state === "connecting" ? "connecting" : "reconnecting", cause);
  }

  #onStatus(way: MonitorWay): void {
    const { status } = this;
    if (!status) return;
    this.#earpiece.gate.ownVoice = status.participant;
    const former = this.#backup;
    if (isOnStage(status)) this.#backup ??= this.#open("backup");
    else if (this.#main.status) this.#backup = undefined;
    if (former !== this.#backup) former?.close();
    keepApart(this.#ways());
    if (way === this.#main || !this.#main.status) notify(() => this.#events.onStatus?.(status));
  }

  #end(cause?: RelayError): void {
    if (this.#state === "ended") return;
    this.#state = "ended";
    for (const way of this.#ways()) way.close();
    this.#player?.close();
    // A live track would keep the page out of the cache that the Back button uses.
    for (const track of this.#player?.stream.getTracks() ?? []) track.stop();
    this.audio.srcObject = null;
    notify(() => this.#events.onState?.("ended", cause));
  }

  #setState(state: ConnectionState, cause?: RelayError): void {
    if (state === this.#state && !cause) return;
    this.#state = state;
    notify(() => this.#events.onState?.(state, cause));
  }
}

export function isOnStage({ participant, stage = [] }: Status): boolean {
  return stage.some((voice) => voice.participant === participant);
}
