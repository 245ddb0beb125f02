import { Malformed, type Reader, type Writer } from "./wire.js";

export const MAX_AGE_MS = 400;
export const LANE_B = 1;
export const JUMPED = 2;
const CUT_SHORT = 4;
const STEP = 8;
const MEDIA = 16;
const DURATION = 32;
const EPOCH = 64;
const TO_THE_END = 128;

export interface Frame {
  flags: number;
  grant: number;
  sequence: number;
  mediaUs: number;
  durationUs: number;
  captureUs: number;
  brokerEpoch: number;
  /** Only on the last frames before a hand-off. */
  lifeUs?: number;
  payload: Buffer;
}

/** The frames of an audio body, each of which states only what sets it apart from the one before. */
export function readFrames(body: Reader, stampUs: number, previous: Pick<Frame, "grant" | "sequence">): Frame[] {
  const frames: Frame[] = [];
  while (body.left > 0) {
    const last = frames.at(-1) ?? { ...previous, mediaUs: 0, durationUs: 20_000, brokerEpoch: 1 };
    const flags = body.u8();
    const step = flags & STEP ? body.raw(1).readInt8() : 1;
    const frame = {
      flags: flags & (LANE_B | JUMPED | CUT_SHORT),
      grant: step === 0 ? body.varint() : last.grant,
      sequence: step === 0 ? body.varint() : last.sequence + step,
      mediaUs: flags & MEDIA ? body.varint() : last.mediaUs + step * last.durationUs,
      durationUs: flags & DURATION ? body.varint() : last.durationUs,
      brokerEpoch: flags & EPOCH ? body.varint() : last.brokerEpoch,
      ...(flags & CUT_SHORT ? { lifeUs: body.varint() } : {}),
      captureUs: stampUs - 250 * body.varint(),
      payload: flags & TO_THE_END ? body.raw(body.left) : body.bytes(),
    };
    if (frame.durationUs < 1 || frame.durationUs > 120_000 || frame.payload.length > 1100) {
      throw new Malformed("a frame past its limits");
    }
    frames.push(frame);
  }
  return frames;
}

export function writeFrame(writer: Writer, frame: Frame): Writer {
  writer.u8(frame.flags).varint(frame.grant).varint(frame.sequence).varint(frame.mediaUs).varint(frame.durationUs);
  return writer.varint(frame.captureUs).varint(frame.brokerEpoch).bytes(frame.payload);
}
