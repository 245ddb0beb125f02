import { Malformed, type Reader, type Writer } from "./wire.js";

export const MAX_AGE_MS = 400;
export const LANE_B = 1;
export const JUMPED = 2;
const CUT_SHORT = 4;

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

export function readFrame(reader: Reader): Frame {
  const flags = reader.u8();
  const frame = {
    flags,
    grant: reader.varint(),
    sequence: reader.varint(),
    mediaUs: reader.varint(),
    durationUs: reader.varint(),
    captureUs: reader.varint(),
    brokerEpoch: reader.varint(),
    ...(flags & CUT_SHORT ? { lifeUs: reader.varint() } : {}),
    payload: reader.bytes(),
  };
  if (frame.durationUs < 1 || frame.durationUs > 120_000 || frame.payload.length > 1100) {
    throw new Malformed("a frame past its limits");
  }
  return frame;
}

export function writeFrame(writer: Writer, frame: Frame): Writer {
  writer.u8(frame.flags).varint(frame.grant).varint(frame.sequence).varint(frame.mediaUs).varint(frame.durationUs);
  return writer.varint(frame.captureUs).varint(frame.brokerEpoch).bytes(frame.payload);
}
