import type { Link } from "./link.js";

export const TICKS_PER_MS = 48;

/** How long after its capture one stream's sound is played, from the frames that have been given their times. */
export class Lag {
  /** The frames that have not ended, or else the last. */
  #frames: { endMs: number; lagMs: number }[] = [];
  #capturedMs = -Infinity;

  /** The frame will be played in `waitMs`, which is `lagMs` after its capture. */
  onScheduled(waitMs: number, durationMs: number, lagMs: number): void {
    const capturedMs = performance.now() + waitMs - lagMs;
    // A speaker's last frames before a hand-off are all dated alike, so that they expire together.
    if (capturedMs < this.#capturedMs + durationMs / 2) return;
    this.#capturedMs = capturedMs;
    this.#frames.push({ endMs: performance.now() + waitMs + durationMs, lagMs });
    this.#forgetPlayed();
  }

  /** That of the frame which is playing, or is next, or was last. */
  get ms(): number | undefined {
    this.#forgetPlayed();
    return this.#frames[0]?.lagMs;
  }

  #forgetPlayed(): void {
    while (this.#frames.length > 1 && (this.#frames[0]?.endMs ?? 0) <= performance.now()) this.#frames.shift();
  }
}

/** The same for a WebRTC link, from the last packet that has left its jitter buffer. */
export function rtpLagMs({ receiver, rtpClock }: Pick<Link, "receiver" | "rtpClock">): number | undefined {
  const [played] = receiver?.getSynchronizationSources() ?? [];
  if (!played || !rtpClock) return undefined;
  const capturedMs = rtpClock.capturedMs + ((played.rtpTimestamp - rtpClock.timestamp) | 0) / TICKS_PER_MS;
  return played.timestamp - performance.timeOrigin - capturedMs;
}
