import { Playhead } from "./playhead.js";

/** On a steady link, about what a browser's own jitter buffer keeps. */
const LEAST_CUSHION_S = 0.03;
const MOST_CUSHION_S = 0.14;

/** A cushion that has grown shrinks by this share of the sound that is played. */
const SHRINK = 0.005;

/** How long a speaker keeps a frame of its silence, in case a word follows. */
const LONGEST_HELD_S = 0.04;

/** A frame that is to start sooner than this may be cut. */
const SOONEST_S = 0.005;

/**
 * Decides when each frame of one voice of a stage is played. People who converse notice delay, so its cushion is only as
 * large as late frames have called for.
 */
export class VoicePlayhead extends Playhead {
  /** Of the frame that was placed last. */
  #ageMs = Infinity;
  #followsPlaced = false;

  constructor() {
    super(LEAST_CUSHION_S);
  }

  /** The voice has sent nothing for a while, so the queue has run dry by nobody's fault. */
  onSilence(): void {
    this.#followsPlaced = false;
  }

  override place(nowS: number, ageMs: number, durationS: number, isPause = false): number | undefined {
    const lateS = this.#followsPlaced ? Math.max(0, nowS - this.endS) : 0;
    this.cushionS = Math.min(MOST_CUSHION_S, Math.max(LEAST_CUSHION_S, this.cushionS + lateS - SHRINK * durationS));
    // The moments before a word come all at once, and a late frame with those behind it. Each has had some of its wait.
    const olderS = Math.max(0, ageMs - this.#ageMs) / 1000;
    const waitS = this.cushionS - (this.#followsPlaced ? olderS : Math.min(LONGEST_HELD_S, olderS));
    if (!this.#followsPlaced && isPause && waitS < SOONEST_S) return undefined;
    this.#ageMs = ageMs;
    this.#followsPlaced = true;
    return super.place(nowS, ageMs, durationS, isPause, Math.max(SOONEST_S, waitS));
  }
}
