import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import type { Line, Status } from "../src/line.js";
import { Link } from "../src/link.js";
import { watchUdp } from "../src/udp-watch.js";

/** Each status has what the server has sent, what has arrived by then, and what has arrived 100 ms later. */
async function playsAfter(t: TestContext, ...statuses: [number, number, number][]): Promise<boolean> {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const link = new Link("webrtc");
  let received = 0;
  watchUdp(link, async () => ({ count: received, quietMs: Infinity }));
  for (const [packets, ...arrivals] of statuses) {
    received = arrivals[0];
    link.report({ packets } as Status);
    await settle();
    t.mock.timers.tick(100);
    received = arrivals[1];
    t.mock.timers.tick(900);
    await settle();
  }
  return link.plays;
}

test("a link whose packets are sent and do not arrive is given up at the next status", async (t) => {
  assert.equal(await playsAfter(t, [50, 40, 40], [100, 40, 40]), false);
});

test("a pause in speech that follows heavy loss is not taken for blocked UDP", async (t) => {
  assert.equal(await playsAfter(t, [50, 50, 55], [100, 70, 70], [102, 70, 70], [102, 70, 70]), true);
});

test("a status that overtakes the first packets after a pause is not taken for blocked UDP", async (t) => {
  assert.equal(await playsAfter(t, [50, 50, 50], [56, 50, 56]), true);
});

for (const [lastSent, plays] of [
  [60, true],
  [110, false],
] as const) {
  test(`a late status that counts 50 of 60 packets, and then ${lastSent}, ${plays ? "keeps" : "ends"} the link`, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout"] });
    const link = new Link("webrtc");
    link.line = { clock: { ageMs: (_: number) => 200 } } as Line;
    let quietMs = 0;
    watchUdp(link, async () => ({ count: 60, quietMs }));
    for (const packets of [50, 60, lastSent]) {
      link.report({ packets } as Status);
      await settle();
      t.mock.timers.tick(1000);
      quietMs += 1000;
      await settle();
      assert.equal(link.plays, plays || packets < lastSent);
    }
  });
}
