import { type Frame, type Gate, MAX_AGE_MS, readFrame } from "./gate.js";
import type { Link } from "./link.js";
import type { ServerClock } from "./server-clock.js";
import { SocketPlayer } from "./socket-player.js";

/** Longer than between two bundles. */
const STALLED_MS = 140;

/**
 * Plays the frames of a WebSocket link and of its successors as one stream. A new server begins with its next frame, and
 * may be ahead of the old one. So while the old link plays, a frame that would leave a hole waits for it.
 */
export class Splice {
  /** It is closed with the last link, since it holds frames that were let through and are yet to be heard. */
  readonly player: SocketPlayer;
  /** Those that are open, oldest first. */
  #links: Link[] = [];
  #waiting: { link: Link; frame: Frame; dueMs: number; play(): void }[] = [];
  /** When the oldest link that plays last brought a frame. */
  #fedMs = -Infinity;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly gate: Gate,
    onTalking?: (participants: string[]) => void,
  ) {
    this.player = new SocketPlayer(onTalking);
  }

  add(link: Link): void {
    this.#links.push(link);
    void link.silent.then(() => this.#release());
    link.onClose(() => {
      this.#links = this.#links.filter((each) => each !== link);
      this.#waiting = this.#waiting.filter((each) => each.link !== link);
      if (this.#links.length === 0) this.player.close();
    });
  }

  onAudio(link: Link, message: ArrayBuffer, clock: ServerClock): void {
    const play = () => {
      const frame = this.gate.admit(message, clock);
      if (frame) this.player.play(frame, () => clock.ageMs(frame.captureMs));
    };
    const frame = this.#followsAnother(link) ? readFrame(message) : undefined;
    if (frame) {
      // If the old link stalls, the other half of what is left of its life is for the player.
      const dueMs = performance.now() + (MAX_AGE_MS - clock.ageMs(frame.captureMs)) / 2;
      this.#waiting.push({ link, frame, dueMs, play });
    } else {
      this.#fedMs = performance.now();
      play();
    }
    this.#release();
  }

  #followsAnother(link: Link): boolean {
    return this.#links.slice(0, this.#links.indexOf(link)).some((earlier) => earlier.plays);
  }

  #release(): void {
    clearTimeout(this.#timer);
    for (let first = this.#waiting[0]; first; first = this.#waiting[0]) {
      const leftMs = Math.max(first.dueMs, this.#fedMs + STALLED_MS) - performance.now();
      if (leftMs > 0 && this.#followsAnother(first.link) && this.gate.wouldSkipTo(first.frame)) {
        this.#timer = setTimeout(() => this.#release(), leftMs);
        return;
      }
      this.#waiting.shift();
      this.player.keepAll();
      first.play();
    }
  }
}
