import { Keeper, type Options } from "./keeper.js";
import type { Link } from "./link.js";
import { RelayError } from "./relay-error.js";
import { encodeMicrophone } from "./socket-microphone.js";
import type { Transport } from "./transports.js";
import { negotiate, peerConnection } from "./webrtc.js";

/**
 * Sends a microphone to the room that a speaker's token names. It is heard whenever the application's backend has
 * granted its participant the floor, which `status.onAir` shows. While it is `reconnecting` it may still be heard, since
 * its last connection goes on sending. Closing it leaves the microphone open. It ends with `microphone_lost` if the
 * device is unplugged or its permission withdrawn.
 */
export class Speaker extends Keeper {
  readonly #track: MediaStreamTrack;

  constructor(microphone: MediaStream, options: Options) {
    const [track] = microphone.getAudioTracks();
    if (!track) throw new TypeError("the stream has no audio track");
    super(options, 0);
    this.#track = track;
  }

  protected override async dial(link: Link, transport: Transport, base: URL, token: string): Promise<void> {
    const onLost = () => link.lose(new RelayError("microphone_lost"));
    if (this.#track.readyState === "ended") throw new RelayError("microphone_lost");
    this.#track.addEventListener("ended", onLost);
    link.onClose(() => this.#track.removeEventListener("ended", onLost));
    if (transport === "webrtc") {
      const peer = peerConnection(link);
      peer.addTransceiver(this.#track, { direction: "sendonly" });
      return negotiate(link, peer, new URL("whip", base), token);
    }
    const { line, ready } = link.openLine(new URL("speak", base), token);
    await ready;
    await encodeMicrophone(link, this.#track, (packet, captureMs) => {
      const serverMs = line.clock.toServerMs(captureMs);
      // Undated, it would be numbered and then dropped, and the frames after it would wait for it.
      if (serverMs === 0) return;
      const message = new Uint8Array(8 + packet.byteLength);
      new DataView(message.buffer).setBigUint64(0, BigInt(Math.floor(1000 * serverMs)));
      packet.copyTo(message.subarray(8));
      line.send(message);
    });
  }
}
