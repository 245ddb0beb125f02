import { MAX_AGE_MS } from "./gate.js";

/** What a late frame can be late by and still join its predecessor. */
const CUSHION_S = 0.06;

/** Beyond this much queued audio, frames are skipped at once. */
const MAX_QUEUED_S = 0.2;

/** A queue that has not run down in this long is no protection from jitter, only delay. */
const WINDOW_S = 2;

/** Decides when each frame is played, on the audio device's clock. */
export class Playhead {
  protected endS = 0;
  #windowEndS = 0;
  #leastQueuedS = 0;
  #surplusS = 0;
  /** And from then on until the surplus, which takes two windows to show, has gone. */
  #keepsAllUntilS = 0;

  constructor(protected cushionS = CUSHION_S) {}

  /** The audio that now piles up is no later than it has been, as after a move to a quicker server. Only pauses are cut. */
  keepAll(nowS: number): void {
    this.#keepsAllUntilS = nowS + 3 * WINDOW_S;
  }

  /** When to start a frame of this age and length, or undefined to skip it. `firstWaitS` is for an empty queue. */
  place(
    nowS: number,
    ageMs: number,
    durationS: number,
    isPause = false,
    firstWaitS = this.cushionS,
  ): number | undefined {
    const queuedS = Math.max(0, this.endS - nowS);
    this.#watch(nowS, queuedS);
    if (this.#surplusS < durationS && nowS > this.#keepsAllUntilS) this.#keepsAllUntilS = 0;
    const maySkip = isPause || this.#keepsAllUntilS === 0;
    if (maySkip && this.#surplusS >= durationS && queuedS > this.cushionS) {
      this.#surplusS -= durationS;
      return undefined;
    }
    const waitS = queuedS > 0 ? queuedS : Math.min(firstWaitS, (MAX_AGE_MS - ageMs) / 2000);
    if (!(ageMs + 1000 * waitS < MAX_AGE_MS) || (maySkip && waitS > MAX_QUEUED_S)) return undefined;
    this.endS = nowS + waitS + durationS;
    return nowS + waitS;
  }

  #watch(nowS: number, queuedS: number): void {
    this.#leastQueuedS = Math.min(this.#leastQueuedS, queuedS);
    if (nowS >= this.#windowEndS) {
      this.#surplusS = this.#leastQueuedS - this.cushionS;
      this.#leastQueuedS = Infinity;
      this.#windowEndS = nowS + WINDOW_S;
    }
  }
}
