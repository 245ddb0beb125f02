import type { Frame } from "./gate.js";

/** Twins may be a second apart, and either may date a packet up to 400 ms early. */
const APART_MS = 1400;

/** An encoder that restarts begins a new timeline, while the later twin may still be in the one before. */
const TIMELINES = 3;

const SHORTEST_PACKET_US = 2500;

type Packet = Pick<Frame, "grant" | "sequence" | "captureMs"> & { placeUs: number };

/**
 * How far the encoder of RTP twins has been played. Twins that reach different brokers are numbered apart, so a
 * listener's two servers may send one packet under two sequences. Only its place on the timeline shows that.
 */
export class TwinProgress {
  /** The last packet of each recent timeline, newest first. */
  #lasts: Packet[] = [];

  /** Returns false if this packet, or a later one of its encoder, has been played. */
  advancesTo({ grant, sequence, captureMs, placeUs }: Frame): boolean {
    if (placeUs === undefined) return true;
    const packet = { grant, sequence, captureMs, placeUs };
    const last = this.#lasts.find((each) => shareTimeline(each, packet));
    if (last && placeUs <= last.placeUs) return false;
    this.#lasts = [packet, ...this.#lasts.filter((each) => each !== last)].slice(0, TIMELINES);
    return true;
  }
}

/** A sequence ends in the 16 bits of its RTP sequence number. */
function shareTimeline(earlier: Packet, later: Packet): boolean {
  const ahead = Number(BigInt.asIntN(16, later.sequence - earlier.sequence));
  const aheadUs = later.placeUs - earlier.placeUs;
  return (
    later.grant === earlier.grant &&
    Math.abs(aheadUs / 1000 - (later.captureMs - earlier.captureMs)) <= APART_MS &&
    Math.sign(aheadUs) === Math.sign(ahead) &&
    Math.abs(ahead) * SHORTEST_PACKET_US <= Math.abs(aheadUs)
  );
}
