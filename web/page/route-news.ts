import type { RelayError, Status, Transport } from "../src/index.js";

const SHOWN_MS = 15_000;
const NOTHING_TO_DO = "There is nothing that you need to do.";

/** Tells the visitor, for a while, that the audio has taken another route, and why. */
export class RouteNews {
  #server: string | undefined;
  #transport: Transport | undefined;
  /** The server that it last had to leave. */
  #left = "";
  /** Whether a standby would hide the loss of its server. Any other loss comes with a cause. */
  #mayLoseQuietly = false;
  #wasBlocked = false;
  #cause: RelayError | undefined;
  #news = { text: "", untilMs: 0 };

  /** A speaker changes between its two servers as a matter of course. */
  constructor(private readonly tellsOfMoves: boolean) {}

  get text(): string {
    return performance.now() < this.#news.untilMs ? this.#news.text : "";
  }

  onTrouble(cause: RelayError): void {
    this.#cause ??= cause;
  }

  onStatus({ server, standby, move }: Status, udpBlocked: boolean, transport: Transport | undefined): void {
    if (udpBlocked && !this.#wasBlocked) {
      this.#tell("Your network blocks WebRTC, so the audio now takes another way.");
    } else if (this.tellsOfMoves && this.#server && this.#server !== server) {
      // A listener that has come back by WebSocket goes on to WebRTC, which is still the same move.
      const isSameMove = this.#transport === "websocket" && transport === "webrtc";
      if (this.#cause || (this.#mayLoseQuietly && !isSameMove)) this.#left = this.#server;
      else if (!this.text) this.#left = "";
      const isElsewhere = this.#left !== "" && this.#left !== server;
      if (isElsewhere) this.#tell(`Your server went out of reach, so you were moved from ${this.#left} to ${server}.`);
      else this.#news.untilMs = 0;
    }
    this.#server = server;
    this.#transport = transport;
    this.#mayLoseQuietly = standby && !move;
    this.#wasBlocked = udpBlocked;
    this.#cause = undefined;
  }

  #tell(text: string): void {
    this.#news = { text: `${text} ${NOTHING_TO_DO}`, untilMs: performance.now() + SHOWN_MS };
  }
}
