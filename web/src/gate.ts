import type { ServerClock } from "./server-clock.js";

import { TwinProgress } from "./twin-progress.js";

export const MAX_AGE_MS = 400;

/** More than one source can count in a frame's life. */
const FAR_ABOVE = 256n;

/** Longer than any frame, so the source that set the mark has missed its turn. */
const STUCK_AFTER_MS = 130;

/** A broker leaves at least this many sequences clear between two sources. */
const SOURCES_APART = 1n << 24n;

/** A source with higher numbers that lags by more would bring only what was heard, and shut out the one that is in time. */
const LONGEST_LAG_MS = 120;

const HEADER_BYTES = 28;

/** In the word of the duration: the frame's place on the timeline of its RTP twins follows the header. */
const HAS_PLACE = 2 ** 31;
const PLACE_BYTES = 8;

export interface Frame {
  grant: bigint;
  sequence: bigint;
  /** On the server's clock. */
  captureMs: number;
  durationUs: number;
  /** Where it stands on its timeline, if it comes from RTP twins. */
  placeUs: number | undefined;
  /** Whose it is, if it is of one voice of a stage. */
  voice?: { participant: string; gainDb: number };
  payload: Uint8Array;
}

export function readFrame(message: ArrayBuffer): Frame | undefined {
  if (message.byteLength <= HEADER_BYTES) return undefined;
  const header = new DataView(message);
  const hasPlace = header.getUint32(24) >= HAS_PLACE;
  const headerBytes = HEADER_BYTES + (hasPlace ? PLACE_BYTES : 0);
  if (message.byteLength <= headerBytes) return undefined;
  return {
    grant: header.getBigUint64(0),
    sequence: header.getBigUint64(8),
    captureMs: Number(header.getBigInt64(16)) / 1000,
    durationUs: header.getUint32(24) % HAS_PLACE,
    placeUs: hasPlace ? Number(header.getBigUint64(HEADER_BYTES)) : undefined,
    payload: new Uint8Array(message, headerBytes),
  };
}

/** Lets each frame of a WebSocket through once, in order and in time. It outlives connections. */
export class Gate {
  #grant = 0n;
  #sequence = 0n;
  /** When the last frame was captured, in local time. */
  #capturedMs = -Infinity;
  #tellAtMs = Infinity;
  readonly #twins = new TwinProgress();

  /** Nothing passes that may have been captured before this local time: an earlier listener may have played it. */
  constructor(private readonly fromMs = -Infinity) {}

  /** Whether frames may lie between the last that was let through and this one. */
  wouldSkipTo(frame: Frame): boolean {
    return frame.grant > this.#grant || (frame.grant === this.#grant && frame.sequence > this.#sequence + 1n);
  }

  /**
   * What to tell the server now, if anything. Brokers that lose each other may air different sources, and the one with the
   * higher numbers may end. Whoever is left with its mark says so, and the other is then numbered above it.
   */
  takeComplaint(): `stuck ${string}` | undefined {
    if (performance.now() < this.#tellAtMs) return undefined;
    this.#tellAtMs = Infinity;
    return `stuck ${this.#grant} ${this.#sequence}`;
  }

  admit(message: ArrayBuffer, clock: ServerClock): Frame | undefined {
    const frame = readFrame(message);
    if (!frame) return undefined;
    const isNew = frame.grant > this.#grant || (frame.grant === this.#grant && frame.sequence > this.#sequence);
    const ageMs = clock.ageMs(frame.captureMs);
    const capturedMs = performance.now() - ageMs;
    if (ageMs >= MAX_AGE_MS || capturedMs < this.fromMs) return undefined;
    const isRival = frame.grant === this.#grant && frame.sequence - this.#sequence >= SOURCES_APART;
    if (isRival && this.#capturedMs - capturedMs > LONGEST_LAG_MS) return undefined;
    if (frame.grant === this.#grant && frame.sequence + FAR_ABOVE < this.#sequence) {
      this.#tellAtMs = Math.min(this.#tellAtMs, performance.now() + STUCK_AFTER_MS);
    }
    if (!isNew) return undefined;
    this.#tellAtMs = Infinity;
    this.#grant = frame.grant;
    this.#sequence = frame.sequence;
    this.#capturedMs = capturedMs;
    return this.#twins.advancesTo(frame) ? frame : undefined;
  }
}
