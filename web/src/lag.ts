import type { Link } from "./link.js";

export const TICKS_PER_MS = 48;
export const LONGEST_PACKET_MS = 120;

/** A second or more of them. */
const MOST_FRAMES = 64;

/** Sound that has stopped for longer than this is a silence, and no failover. */
const LONGEST_STALL_MS = 300;

/** A jitter buffer is drawn on this often. */
const LOOK_MS = 10;
const LOOKS_FOR_MS = 10_000;
const STEPS_KEPT = 8;

/** How long after its capture one stream's sound is played, from the frames that have been given their times. */
export class Lag {
  /** When each was captured, in local time. */
  readonly #frames: { fromMs: number; untilMs: number; lagMs: number }[] = [];

  /** The frame is played in `waitMs`, which is `lagMs` after its capture. */
  onScheduled(waitMs: number, durationMs: number, lagMs: number): void {
    const fromMs = performance.now() + waitMs - lagMs;
    // A speaker's last frames before a hand-off are all dated alike, and a new link may begin with a repeat.
    if (fromMs < (this.#frames.at(-1)?.fromMs ?? -Infinity) + 1) return;
    if (this.#frames.push({ fromMs, untilMs: fromMs + durationMs, lagMs }) > MOST_FRAMES) this.#frames.shift();
  }

  /** That of one moment. While the sound has stalled just before it, the lag grows. */
  at(captureMs: number): number | undefined {
    const frame = this.#frames.find(({ untilMs }) => untilMs > captureMs) ?? this.#frames.at(-1);
    if (!frame || captureMs < frame.untilMs || captureMs >= frame.untilMs + LONGEST_STALL_MS) return frame?.lagMs;
    const overdueMs = performance.now() + 2 * LOOK_MS - captureMs - frame.lagMs;
    return frame.lagMs + Math.min(Math.max(0, overdueMs), LONGEST_STALL_MS);
  }
}

/** The same for WebRTC, whose jitter buffer shows only the packet that left it last. It is watched while messages name moments. */
export class RtpLag {
  #lag = new Lag();
  #timer: ReturnType<typeof setTimeout> | undefined;
  #untilMs = 0;
  #timestamp = Number.NaN;
  /** The shortest of these is a packet's length. */
  #stepsMs: number[] = [];

  constructor(private readonly heard: () => Pick<Link, "receiver" | "rtpClock"> | undefined) {}

  at(captureMs: number): number | undefined {
    if (performance.now() >= this.#untilMs) this.#lag = new Lag();
    this.#untilMs = performance.now() + LOOKS_FOR_MS;
    this.#look();
    return this.#lag.at(captureMs);
  }

  #look(): void {
    clearTimeout(this.#timer);
    const { receiver, rtpClock } = this.heard() ?? {};
    if (!receiver || performance.now() >= this.#untilMs) return;
    this.#timer = setTimeout(() => this.#look(), LOOK_MS);
    const [played] = receiver.getSynchronizationSources();
    if (!played || !rtpClock || played.rtpTimestamp === this.#timestamp) return;
    const stepMs = ((played.rtpTimestamp - this.#timestamp) | 0) / TICKS_PER_MS;
    if (stepMs > 0) this.#stepsMs = [...this.#stepsMs, stepMs].slice(-STEPS_KEPT);
    this.#timestamp = played.rtpTimestamp;
    const capturedMs = rtpClock.capturedMs + ((played.rtpTimestamp - rtpClock.timestamp) | 0) / TICKS_PER_MS;
    const playedMs = played.timestamp - performance.timeOrigin;
    const lengthMs = Math.min(LONGEST_PACKET_MS, ...this.#stepsMs);
    this.#lag.onScheduled(playedMs - performance.now(), lengthMs, playedMs - capturedMs);
  }
}
