import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import type { Status } from "../src/line.js";
import { Link } from "../src/link.js";
import { watchUdp } from "../src/udp-watch.js";

/** Each status has what the server has sent, what has arrived by then, and what has arrived 100 ms later. */
async function playsAfter(t: TestContext, ...statuses: [number, number, number][]): Promise<boolean> {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const link = new Link("webrtc");
  let received = 0;
  watchUdp(link, async () => received);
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
