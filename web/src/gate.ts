import { useRecent } from "./recent.js";
import type { ServerClock } from "./server-clock.js";
import { isTrack, readTrack } from "./track.js";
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

/** Those of two whole stages, so that a voice is forgotten only long after it has left. */
const MOST_VOICES = 24;

/** What dates a server's frames. */
export type Clock = Pick<ServerClock, "ageMs">;

export interface Frame {
  grant: bigint;
  sequence: bigint;
  /** On the server's clock. */
  captureMs: number;
  durationUs: number;
  /** Where it stands on its timeline, if it comes from RTP twins. */
  placeUs: number | undefined;
  /** Whose it is, if it is of one voice of a stage. */
  voice?: { participant: string; gainDb: number; mayBeOwn: boolean };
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

/**
 * Lets each frame through once, in order and in time. It outlives connections. Each voice of a stage has an order of its
 * own, and all are fenced by the floor's grants.
 */
export class Gate {
  /** With a speaker's token: the listener's participant, which is empty until a status has named it. */
  ownVoice: string | undefined;
  readonly #floor = new Order();
  /** By grant. The voice whose last frame came longest ago is first. */
  readonly #voices = new Map<bigint, Order>();
  /** The highest under which a voice has been let through, and when one last was. */
  readonly #stage = { grant: 0n, atMs: -Infinity };

  /** Nothing passes that may have been captured before this local time: an earlier listener may have played it. */
  constructor(private readonly fromMs = -Infinity) {}

  /** Whether frames may lie between the last that was let through and this one. */
  wouldSkipTo(frame: Frame): boolean {
    return (isTrack(frame.grant) ? this.#voices.get(frame.grant) : this.#floor)?.wouldSkipTo(frame) ?? false;
  }

  /** See {@link Order.takeComplaint}. */
  takeComplaint(): `stuck ${string}` | undefined {
    return [this.#floor, ...this.#voices.values()].find((order) => order.isStuck)?.takeComplaint();
  }

  admit(message: ArrayBuffer, clock: Clock): Frame | undefined {
    const frame = readFrame(message);
    if (!frame) return undefined;
    const ageMs = clock.ageMs(frame.captureMs);
    const capturedMs = performance.now() - ageMs;
    if (ageMs >= MAX_AGE_MS || capturedMs < this.fromMs) return undefined;
    if (isTrack(frame.grant)) return this.#admitVoice(frame, capturedMs);
    // Two servers may disagree on whether this listener is to get a stage's mix.
    const repeatsVoices = frame.grant === this.#stage.grant && performance.now() - this.#stage.atMs < MAX_AGE_MS;
    if (frame.grant < this.#stage.grant || repeatsVoices) return undefined;
    return this.#floor.admit(frame, capturedMs) ? frame : undefined;
  }

  #admitVoice(frame: Frame, capturedMs: number): Frame | undefined {
    const track = readTrack(frame.payload);
    if (!track || track.head.floorGrant < this.#floor.grant) return undefined;
    const order = useRecent(this.#voices, frame.grant, MOST_VOICES, () => new Order());
    const { floorGrant, gainDb } = track.head;
    const participant = track.head.participant || order.participant;
    order.participant = participant;
    if (!order.admit(frame, capturedMs)) return undefined;
    if (floorGrant > this.#stage.grant) this.#stage.grant = floorGrant;
    this.#stage.atMs = performance.now();
    const own = this.ownVoice;
    const mayBeOwn = own !== undefined && (!own || !participant || own === participant);
    return { ...frame, voice: { participant, gainDb, mayBeOwn }, payload: track.packet };
  }
}

/** How far the gate has got in one order of frames: that of the floor's lone holders and mixes, or that of one voice. */
class Order {
  /** The voice's, once a frame has named it. */
  participant = "";
  #grant = 0n;
  #sequence = 0n;
  /** When the last frame was captured, in local time. */
  #capturedMs = -Infinity;
  #tellAtMs = Infinity;
  readonly #twins = new TwinProgress();

  get grant(): bigint {
    return this.#grant;
  }

  get isStuck(): boolean {
    return performance.now() >= this.#tellAtMs;
  }

  wouldSkipTo(frame: Frame): boolean {
    return frame.grant > this.#grant || (frame.grant === this.#grant && frame.sequence > this.#sequence + 1n);
  }

  /**
   * What to tell the server once it is stuck. Brokers that lose each other may air different sources, and the one with the
   * higher numbers may end. Whoever is left with its mark says so, and the other is then numbered above it.
   */
  takeComplaint(): `stuck ${string}` {
    this.#tellAtMs = Infinity;
    return `stuck ${this.#grant} ${this.#sequence}`;
  }

  admit(frame: Frame, capturedMs: number): boolean {
    const isNew = frame.grant > this.#grant || (frame.grant === this.#grant && frame.sequence > this.#sequence);
    const isRival = frame.grant === this.#grant && frame.sequence - this.#sequence >= SOURCES_APART;
    if (isRival && this.#capturedMs - capturedMs > LONGEST_LAG_MS) return false;
    if (frame.grant === this.#grant && frame.sequence + FAR_ABOVE < this.#sequence) {
      this.#tellAtMs = Math.min(this.#tellAtMs, performance.now() + STUCK_AFTER_MS);
    }
    if (!isNew) return false;
    this.#tellAtMs = Infinity;
    this.#grant = frame.grant;
    this.#sequence = frame.sequence;
    this.#capturedMs = capturedMs;
    return this.#twins.advancesTo(frame);
  }
}
