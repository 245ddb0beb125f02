import type { Frame } from "./gate.js";
import type { Transport } from "./transports.js";

const WINDOW_MS = 8000;

/** The protocol's numbers. */
const BROWSER = 5;
const TRANSPORTS = { webrtc: 3, websocket: 4 };

/** What a link has played since the reading before. */
export interface Reading {
  packets: number;
  lostPackets: number;
  playedMs: number;
  concealedMs: number;
  gapMs: number;
  /** 0 if nothing was played. */
  delayMs: number;
}

export function emptyReading(): Reading {
  return { packets: 0, lostPackets: 0, playedMs: 0, concealedMs: 0, gapMs: 0, delayMs: 0 };
}

/** The readings of voices that were played at once. */
export function combined(readings: Reading[]): Reading {
  const all = emptyReading();
  for (const reading of readings) {
    for (const sum of ["packets", "lostPackets", "playedMs", "concealedMs"] as const) all[sum] += reading[sum];
    for (const most of ["gapMs", "delayMs"] as const) all[most] = Math.max(all[most], reading[most]);
  }
  return all;
}

/** Knows what a listener has got in the last few seconds, across its links, in case a server asks. */
export class QualityMeter {
  #readings: (Reading & { atMs: number })[] = [];
  #joinMs = 0;
  #lostAtMs: number | undefined;

  constructor(private readonly startMs: number) {}

  onConnected(nowMs: number): void {
    this.#joinMs ||= nowMs - this.startMs;
    if (this.#lostAtMs !== undefined) this.add({ ...emptyReading(), gapMs: nowMs - this.#lostAtMs }, nowMs);
    this.#lostAtMs = undefined;
  }

  onLost(nowMs: number): void {
    if (this.#joinMs > 0) this.#lostAtMs ??= nowMs;
  }

  add(reading: Reading, nowMs: number): void {
    this.#readings = [...this.#readings.filter(({ atMs }) => nowMs - atMs < WINDOW_MS), { ...reading, atMs: nowMs }];
  }

  /** The order that answers a survey. */
  report(transport: Transport, roundTripMs: number): `quality ${string}` {
    const all = (figure: keyof Reading) => this.#readings.map((reading) => reading[figure]);
    const sum = (figure: keyof Reading) => all(figure).reduce((a, b) => a + b, 0);
    const permille = (bad: keyof Reading, good: keyof Reading) => (1000 * sum(bad)) / (sum(bad) + sum(good));
    const figures = [
      BROWSER,
      TRANSPORTS[transport],
      Math.max(0, ...all("gapMs")),
      permille("lostPackets", "packets"),
      permille("concealedMs", "playedMs"),
      all("delayMs").reduce((last, each) => each || last, 0),
      this.#joinMs,
      roundTripMs,
    ];
    return `quality ${figures.map((each) => (each > 0 && each < 1e9 - 1 ? Math.ceil(each) : 0)).join(" ")}`;
  }
}

/** Takes the readings of a WebSocket's player from the frames that it plays. */
export class SocketReader {
  #reading = emptyReading();
  #last: { frame: Frame; endMs: number } | undefined;

  /** `startMs` is on the audio device's clock. */
  onPlayed(frame: Frame, startMs: number, delayMs: number): void {
    const durationMs = frame.durationUs / 1000;
    if (this.#last?.frame.grant === frame.grant) {
      const betweenMs = Math.max(0, frame.captureMs - this.#last.frame.captureMs - durationMs);
      // The sequence also jumps when a speaker starts afresh, but then further than the time allows.
      const lost = Math.min(Number(frame.sequence - this.#last.frame.sequence) - 1, Math.round(betweenMs / durationMs));
      const pauseMs = Math.max(0, betweenMs - lost * durationMs);
      // After a pause the player builds its cushion again, which nobody hears.
      const holeMs = pauseMs > 2 * durationMs ? lost * durationMs : Math.round(startMs - this.#last.endMs);
      this.#reading.lostPackets += lost;
      this.#reading.concealedMs += holeMs;
      this.#reading.gapMs = Math.max(this.#reading.gapMs, holeMs);
    }
    this.#reading.packets++;
    this.#reading.playedMs += durationMs;
    this.#reading.delayMs = delayMs;
    this.#last = { frame, endMs: startMs + durationMs };
  }

  take(): Reading {
    const taken = this.#reading;
    this.#reading = emptyReading();
    return taken;
  }
}

const SAMPLES_PER_MS = 48;

type Counter =
  | "packetsReceived"
  | "packetsLost"
  | "totalSamplesReceived"
  | "concealedSamples"
  | "silentConcealedSamples"
  | "concealmentEvents";

/**
 * Takes a WebRTC link's readings from the browser's counters. To those, a speaker's pause is concealment too, which soon turns
 * silent. So the silent part counts only once lost packets have shown that it was no pause.
 */
export class RtpReader {
  #before: Partial<Record<Counter, number>> = {};
  /** Concealed since the last reading that had packets. */
  #unexplainedMs = 0;

  take(counters: Partial<Record<Counter, number>>, delayMs: number): Reading {
    const before = this.#before;
    this.#before = counters;
    const rise = (name: Counter) => Math.max(0, (counters[name] ?? 0) - (before[name] ?? 0));
    const [packets, lostPackets] = [rise("packetsReceived"), rise("packetsLost")];
    const allMs = this.#unexplainedMs + rise("concealedSamples") / SAMPLES_PER_MS;
    this.#unexplainedMs = packets === 0 ? allMs : 0;
    if (packets === 0) return emptyReading();
    const playedMs = (rise("totalSamplesReceived") - rise("concealedSamples")) / SAMPLES_PER_MS;
    const audibleMs = (rise("concealedSamples") - rise("silentConcealedSamples")) / SAMPLES_PER_MS;
    const hadPause = rise("silentConcealedSamples") > 0;
    const concealedMs = Math.max(hadPause ? 0 : audibleMs, Math.min(allMs, (lostPackets * playedMs) / packets));
    const gapMs = concealedMs / Math.max(1, rise("concealmentEvents"));
    return { packets, lostPackets, playedMs, concealedMs, gapMs, delayMs };
  }
}
