import type { RelayError, Status } from "../src/index.js";

const SHOWN_MS = 15_000;
const NOTHING_TO_DO = "There is nothing that you need to do.";

/** Tells the visitor, for a while, that the audio has taken another route, and why. */
export class RouteNews {
  #server: string | undefined;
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

  onStatus({ server }: Status, udpBlocked: boolean): void {
    if (udpBlocked && !this.#wasBlocked) {
      this.#tell("Your network blocks WebRTC, so the audio now takes another way.");
    } else if (this.tellsOfMoves && this.#server && this.#server !== server) {
      const why =
        this.#cause?.reason === "no_answer" ? "Your connection was interrupted" : "Your server went out of reach";
      this.#tell(`${why}, so you were moved from ${this.#server} to ${server}.`);
    }
    this.#server = server;
    this.#wasBlocked = udpBlocked;
    this.#cause = undefined;
  }

  #tell(text: string): void {
    this.#news = { text: `${text} ${NOTHING_TO_DO}`, untilMs: performance.now() + SHOWN_MS };
  }
}
