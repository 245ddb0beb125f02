import assert from "node:assert/strict";
import { test } from "node:test";
import type { Arrival } from "../check/record.js";
import { Tape } from "../check/tape.js";

test("a tape gives back every arrival as it was, over several reels", () => {
  const verdicts = ["duplicate", "play", "fenced", "old", "expired"] as const;
  const arrivals = Array.from(
    { length: 1500 },
    (_, n): Arrival => ({
      atMs: n + 0.125,
      grant: 2 ** 40 + n,
      sequence: n,
      checksum: 2 ** 32 - 1 - n,
      lane: n % 2,
      brokerEpoch: 7 * n,
      lifeUs: n % 3 === 0 ? n : undefined,
      verdict: verdicts[n % verdicts.length] ?? "play",
    }),
  );
  const tape = new Tape();
  for (const arrival of arrivals) tape.add(arrival);

  assert.deepEqual(tape.arrivals(), arrivals);
  assert.deepEqual([tape.firstPlayedMs, tape.lastPlayedMs], [1.125, 1496.125]);
});
