import assert from "node:assert/strict";
import { test } from "node:test";
import { Playhead } from "../src/playhead.js";

const FRAME_S = 0.02;

/** Plays ten seconds of frames, each delayed as given, and returns their latencies in ms. */
function latenciesMs(arrivalS: (captureS: number) => number): (number | undefined)[] {
  const playhead = new Playhead();
  return Array.from({ length: 500 }, (_, i) => {
    const captureS = 1 + i * FRAME_S;
    const nowS = arrivalS(captureS);
    const startS = playhead.place(nowS, 1000 * (nowS - captureS), FRAME_S);
    return startS === undefined ? undefined : Math.round(1000 * (startS - captureS));
  });
}

test("a steady stream is played whole, one cushion after it arrives", () => {
  assert.deepEqual(new Set(latenciesMs((captureS) => captureS + 0.01)), new Set([70]));
});

test("the delay that one stall leaves behind is given up", () => {
  const latencies = latenciesMs((captureS) => Math.max(captureS + 0.01, 1.14));
  assert.equal(latencies[0], 200);
  assert.ok((latencies.at(-1) ?? Infinity) < 90, `it ended at ${latencies.at(-1)} ms`);
  assert.equal(latencies.filter((each) => each === undefined).length, 6);
});

test("a queue that bursts keep using is left alone", () => {
  const latencies = latenciesMs((captureS) => Math.ceil(captureS / 0.14) * 0.14 + 0.01);
  assert.ok(latencies.every((each) => each !== undefined));
});

for (const aheadMs of [100, 280]) {
  test(`the delay left by a move to a server that is ${aheadMs} ms ahead is given up only in a pause`, () => {
    const playhead = new Playhead();
    const skipped: number[] = [];
    for (let i = 0; i < 500; i++) {
      const captureS = 1 + i * FRAME_S;
      const heldUntilS = 1.01 + Math.min(i, 50) * FRAME_S + aheadMs / 1000;
      const nowS = Math.max(captureS + 0.01, heldUntilS);
      if (i === 51) playhead.keepAll(nowS);
      if (playhead.place(nowS, 1000 * (nowS - captureS), FRAME_S, i >= 400) === undefined) skipped.push(i);
    }

    assert.equal(skipped[0], 400);
    assert.ok(skipped.length >= aheadMs / 20 - 1);
  });
}

test("nothing is played at 400 ms or later", () => {
  const latencies = latenciesMs((captureS) => Math.max(captureS + 0.01, 3));
  assert.ok(latencies.every((each) => each === undefined || each <= 400));
  assert.equal(latencies[0], undefined);
  assert.notEqual(latencies.at(-1), undefined);
});
