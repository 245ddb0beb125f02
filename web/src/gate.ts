import type { ServerClock } from "./server-clock.js";

export const MAX_AGE_MS = 400;

const HEADER_BYTES = 28;

export interface Frame {
  grant: bigint;
  sequence: bigint;
  /** On the server's clock. */
  captureMs: number;
  durationUs: number;
  payload: Uint8Array;
}

/** Lets each frame of a WebSocket through once, in order and in time. It outlives connections. */
export class Gate {
  #grant = 0n;
  #sequence = 0n;

  admit(message: ArrayBuffer, clock: ServerClock): Frame | undefined {
    if (message.byteLength <= HEADER_BYTES) return undefined;
    const header = new DataView(message);
    const frame = {
      grant: header.getBigUint64(0),
      sequence: header.getBigUint64(8),
      captureMs: Number(header.getBigInt64(16)) / 1000,
      durationUs: header.getUint32(24),
      payload: new Uint8Array(message, HEADER_BYTES),
    };
    const isNew = frame.grant > this.#grant || (frame.grant === this.#grant && frame.sequence > this.#sequence);
    if (!isNew || clock.ageMs(frame.captureMs) >= MAX_AGE_MS) return undefined;
    this.#grant = frame.grant;
    this.#sequence = frame.sequence;
    return frame;
  }
}
