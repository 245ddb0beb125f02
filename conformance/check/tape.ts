import type { Verdict } from "../client/gate.js";
import type { Arrival } from "./record.js";

const VERDICTS: Verdict[] = ["play", "duplicate", "fenced", "old", "expired"];
const FIELDS = 8;
const ARRIVALS_A_REEL = 512;

/**
 * One listener's arrivals, kept outside the heap while the show runs. As objects, a show's million would be marked in
 * every full collection, which holds this process up for longer than the gaps that it has to time.
 */
export class Tape {
  firstPlayedMs: number | undefined;
  lastPlayedMs: number | undefined;
  private readonly reels: Float64Array[] = [];
  private length = 0;

  add({ atMs, grant, sequence, checksum, lane, brokerEpoch, lifeUs = -1, verdict }: Arrival): void {
    const at = (this.length++ % ARRIVALS_A_REEL) * FIELDS;
    if (at === 0) this.reels.push(new Float64Array(ARRIVALS_A_REEL * FIELDS));
    const fields = [atMs, grant, sequence, checksum, lane, brokerEpoch, lifeUs, VERDICTS.indexOf(verdict)];
    this.reels.at(-1)?.set(fields, at);
    if (verdict !== "play") return;
    this.firstPlayedMs ??= atMs;
    this.lastPlayedMs = atMs;
  }

  arrivals(): Arrival[] {
    return Array.from({ length: this.length }, (_, index) => {
      const reel = this.reels[Math.floor(index / ARRIVALS_A_REEL)];
      const field = (offset: number) => reel?.[(index % ARRIVALS_A_REEL) * FIELDS + offset] ?? Number.NaN;
      return {
        atMs: field(0),
        grant: field(1),
        sequence: field(2),
        checksum: field(3),
        lane: field(4),
        brokerEpoch: field(5),
        lifeUs: field(6) < 0 ? undefined : field(6),
        verdict: VERDICTS[field(7)] as Verdict,
      };
    });
  }
}
