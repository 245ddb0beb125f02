const DRIFT = 0.001;

/** The monotonic clock. */
export const nowMs = (): number => performance.now();
export const nowUs = (): number => Math.floor(nowMs() * 1000);

/** A lower bound on how far our clock is ahead of a server's, which gives an upper bound on a frame's age. */
export class ClockBound {
  private offsetUs = Number.NEGATIVE_INFINITY;
  private askedUs = 0;

  private at(localUs: number): number {
    return this.offsetUs - (localUs - this.askedUs) * DRIFT;
  }

  learn(askedUs: number, readingUs: number): void {
    if (askedUs - readingUs <= this.at(askedUs)) return;
    this.offsetUs = askedUs - readingUs;
    this.askedUs = askedUs;
  }

  /** The most that the server's clock can read at this time. */
  serverUs(localUs: number): number {
    return Math.floor(localUs - this.at(localUs));
  }

  /** Infinite until the first answer. */
  ageMs(captureUs: number, localUs: number): number {
    return (localUs - captureUs - this.at(localUs)) / 1000;
  }
}
