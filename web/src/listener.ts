import { Gate } from "./gate.js";
import { Keeper, type Options, type Transport } from "./keeper.js";
import type { Link } from "./link.js";
import { notify } from "./notify.js";
import { SocketPair } from "./socket-pair.js";
import { SocketPlayer } from "./socket-player.js";
import { delayMeter, negotiate, peerConnection } from "./webrtc.js";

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

  constructor(options: ListenerOptions) {
    super(options);
    this.#onStream = options.onStream;
  }

  /** From capture to the end of this browser's buffer. Undefined while nobody speaks. */
  async latencyMs(): Promise<number | undefined> {
    return this.link?.latencyMs();
  }

  protected override async dial(link: Link, transport: Transport, base: URL, token: string): Promise<void> {
    if (transport === "webrtc") {
      const peer = peerConnection(link);
      const delayMs = delayMeter(peer);
      link.stream = new MediaStream([peer.addTransceiver("audio", { direction: "recvonly" }).receiver.track]);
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
    const pair = new SocketPair(link, new URL("listen", base), token, (message, clock) => {
      const frame = this.#gate.admit(message, clock);
      if (frame) player.play(frame, () => clock.ageMs(frame.captureMs));
    });
    return pair.ready;
  }

  protected override onLink(link: Link | undefined): void {
    const stream = link?.stream;
    this.audio.srcObject = stream ?? null;
    if (stream) notify(() => this.#onStream?.(stream));
  }
}
