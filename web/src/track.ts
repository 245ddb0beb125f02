/** Grants from here up are those of single voices of a stage. */
const FIRST_TRACK_GRANT = 1n << 52n;

/** What a frame of one voice of a stage says besides its sound. */
export interface TrackHead {
  /** Under which the stage held the floor. */
  floorGrant: bigint;
  gainDb: number;
  /** Empty in most frames. */
  participant: string;
}

/** How a listener asks for a stage's voices: in every room, or in all but main rooms. */
export type Tracks = "always" | "unless-main";

export function isTrack(grant: bigint): boolean {
  return grant >= FIRST_TRACK_GRANT;
}

/** Splits the payload of such a frame. Undefined if it is cut short. */
export function readTrack(payload: Uint8Array): { head: TrackHead; packet: Uint8Array } | undefined {
  let at = 0;
  const varint = () => {
    let value = 0n;
    for (let shift = 0n, more = true; more; shift += 7n) {
      const byte = payload[at++] ?? 0;
      value |= BigInt(byte & 0x7f) << shift;
      more = byte >= 0x80;
    }
    return value;
  };
  const floorGrant = varint();
  const gainDb = ((payload[at] ?? 0) << 24) >> 24;
  at += 2; // The level is for the relay.
  const nameBytes = Number(varint());
  if (at + nameBytes >= payload.length) return undefined;
  const participant = nameBytes ? new TextDecoder().decode(payload.subarray(at, at + nameBytes)) : "";
  return { head: { floorGrant, gainDb, participant }, packet: payload.subarray(at + nameBytes) };
}
