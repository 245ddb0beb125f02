import { MAX_AGE_MS } from "./gate.js";
import type { Link } from "./link.js";

export const TICKS_PER_MS = 48;

/** A second or more of them. */
const MOST_FRAMES = 64;

/** How long after its capture one stream's sound is played, from the frames that have been given their times. */
export class Lag {
  /** When the capture of each ended, in local time. */
  readonly #frames: { untilMs: number; lagMs: number }[] = [];

  /** The frame will be played in `waitMs`, which is `lagMs` after its capture. */
  onScheduled(waitMs: number, durationMs: number, lagMs: number): void {
    const untilMs = performance.now() + waitMs - lagMs + durationMs;
    // A speaker's last frames before a hand-off are all dated alike, so that they expire together.
    if (untilMs < (this.#frames.at(-1)?.untilMs ?? -Infinity) + durationMs / 2) return;
    if (this.#frames.push({ untilMs, lagMs }) > MOST_FRAMES) this.#frames.shift();
  }

  /** That of one moment. Just after the last frame, the next may only be late, so it is waited for while it could be played. */
  at(captureMs: number): number | undefined {
    const last = this.#frames.at(-1);
    if (!last || captureMs >= last.untilMs + MAX_AGE_MS) return last?.lagMs;
    return this.#frames.find(({ untilMs }) => untilMs > captureMs)?.lagMs ?? MAX_AGE_MS;
  }
}

/** The same for a WebRTC link, from the last packet that has left its jitter buffer. */
export function rtpLagMs({ receiver, rtpClock }: Pick<Link, "receiver" | "rtpClock">): number | undefined {
  const [played] = receiver?.getSynchronizationSources() ?? [];
  if (!played || !rtpClock) return undefined;
  const capturedMs = rtpClock.capturedMs + ((played.rtpTimestamp - rtpClock.timestamp) | 0) / TICKS_PER_MS;
  return played.timestamp - performance.timeOrigin - capturedMs;
}
