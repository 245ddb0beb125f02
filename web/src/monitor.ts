import { Admission } from "./admission.js";
import { Doors } from "./doors.js";
import { Gate } from "./gate.js";
import { Keeper, type Options } from "./keeper.js";
import type { Link } from "./link.js";
import type { RelayError } from "./relay-error.js";
import { SocketPlayer } from "./socket-player.js";
import type { Transport } from "./transports.js";
import { baseUrls } from "./urls.js";

/**
 * Plays the other voices of a stage to the voice that a speaker's token names, however that voice speaks. It is silent
 * while its participant is not on the stage. Make it after a click, or the browser will not let it be heard.
 */
export class Monitor extends Keeper {
  /** The element that plays, for its `volume`, `muted` and `setSinkId`. */
  readonly audio = Object.assign(new Audio(), { autoplay: true });
  readonly #gate = new Gate();

  constructor(options: Omit<Options, "transport">) {
    const urls = baseUrls(options.url);
    super(new Admission(options.token), new Doors(urls, true), { spreadMs: 0, quietAttempts: urls.length }, options);
  }

  protected override nextTransport(): Transport {
    return "websocket";
  }

  protected override onRefused(_refusal: RelayError, isFinal: boolean): "end" | "retry" {
    return isFinal ? "end" : "retry";
  }

  protected override async dial(link: Link, base: URL, token: string): Promise<void> {
    const player = new SocketPlayer();
    link.onClose(() => player.close());
    link.stream = player.stream;
    await link.openLine(new URL("speak?monitor=true", base), token, (message, clock) => {
      const frame = this.#gate.admit(message, clock);
      if (frame) player.play(frame, () => clock.ageMs(frame.captureMs));
    });
  }

  protected override onLink(link: Link | undefined): void {
    this.audio.srcObject = link?.stream ?? null;
  }
}
