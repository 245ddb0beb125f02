import type { RoomNow } from "./api.js";

/** What a cluster is sized by. */
export const USUAL_KBIT = 32;

/** As in the RoomOverBitrate alert. */
export function isOverBitrate({ bitrate_kbit }: RoomNow): boolean {
  return bitrate_kbit > 1.5 * USUAL_KBIT;
}

export function rate(kbit: number): string {
  const [divisor, unit] = kbit < 1e3 ? [1, "kbit/s"] : kbit < 1e6 ? [1e3, "Mbit/s"] : [1e6, "Gbit/s"];
  return `${Number((kbit / divisor).toPrecision(3))} ${unit}`;
}
