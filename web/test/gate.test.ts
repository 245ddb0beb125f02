import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { Gate } from "../src/gate.js";
import { ServerClock } from "../src/server-clock.js";

const SERVER_AHEAD_MS = 1_000_000;

let localMs: number;
let wallMs: number;
let clock: ServerClock;
let gate: Gate;

beforeEach(() => {
  localMs = wallMs = 5000;
  clock = new ServerClock(
    () => localMs,
    () => wallMs,
  );
  gate = new Gate();
});

function pass(ms: number): void {
  localMs += ms;
  wallMs += ms;
}

/** The wall clock stands in for true time. */
function roundTrip(upMs: number, downMs: number): void {
  const askedMs = localMs;
  pass(upMs);
  const serverMs = wallMs + SERVER_AHEAD_MS;
  pass(downMs);
  clock.onAnswer(askedMs, serverMs, serverMs);
}

function admits(grant: number, sequence: number, ageMs: number): boolean {
  const message = new DataView(new ArrayBuffer(29));
  message.setBigUint64(0, BigInt(grant));
  message.setBigUint64(8, BigInt(sequence));
  message.setBigUint64(16, BigInt(1000 * (wallMs + SERVER_AHEAD_MS - ageMs)));
  return gate.admit(message.buffer, clock) !== undefined;
}

test("frames pass once, in order, and never from a fenced grant", () => {
  roundTrip(10, 10);
  const verdicts = [admits(5, 9, 0), admits(5, 9, 0), admits(5, 8, 0), admits(6, 1, 0), admits(5, 10, 0)];
  assert.deepEqual(verdicts, [true, false, false, true, false]);
});

test("a late source with higher numbers waits until the one that is in time has stopped", (t) => {
  t.mock.method(performance, "now", () => localMs);
  roundTrip(10, 10);
  const late = 2 ** 25;
  const verdicts = [admits(5, 1, 0), admits(5, late + 1, 250)];
  pass(20);
  verdicts.push(admits(5, 2, 0), admits(5, late + 2, 250));
  pass(140);
  verdicts.push(admits(5, late + 9, 250));
  assert.deepEqual(verdicts, [true, false, true, false, true]);
});

test("a slow way down does not hide a frame's age", () => {
  roundTrip(1, 190);
  assert.deepEqual([admits(1, 1, 400), admits(1, 2, 390)], [false, true]);
});

test("nothing passes before the first round trip, or after a sleep until the next", () => {
  assert.equal(admits(1, 1, 0), false);
  roundTrip(10, 10);
  wallMs += 60_000;
  assert.equal(admits(1, 2, 60_000), false);
  roundTrip(10, 10);
  assert.deepEqual([admits(1, 3, 60_000), admits(1, 4, 0)], [false, true]);
});

test("a speaker's capture time is never restated as later than it was", () => {
  roundTrip(150, 30);
  const errorMs = clock.toServerMs(localMs) - (wallMs + SERVER_AHEAD_MS);
  assert.ok(errorMs <= 0 && errorMs > -31, `${errorMs}`);
});

function admitsOfTwins(base: number, packet: number, timelineUs = 0): boolean {
  const message = new DataView(new ArrayBuffer(37));
  message.setBigUint64(0, 5n);
  message.setBigUint64(8, BigInt(base + packet));
  message.setBigUint64(16, BigInt(1000 * (wallMs + SERVER_AHEAD_MS)));
  message.setUint32(24, 2 ** 31 + 20_000);
  message.setBigUint64(28, BigInt(2 ** 41 + timelineUs + 20_000 * packet));
  return gate.admit(message.buffer, clock) !== undefined;
}

test("audio of RTP twins that a second server sends again under higher sequences passes once", () => {
  roundTrip(10, 10);
  assert.equal(admitsOfTwins(0, 9), true);

  const passed = [8, 9, 10].filter((packet) => admitsOfTwins(2 ** 25, packet));
  assert.deepEqual(passed, [10]);
});

test("a restarted encoder of RTP twins passes, and what it sent before does not pass again", () => {
  roundTrip(10, 10);
  const verdicts = [admitsOfTwins(0, 9, 5e8), admitsOfTwins(2 ** 16, 3), admitsOfTwins(2 ** 25, 9, 5e8)];
  assert.deepEqual(verdicts, [true, true, false]);
});

test("a clip that RTP twins are sent again later passes", () => {
  roundTrip(10, 10);
  assert.equal(admitsOfTwins(0, 9), true);
  pass(1500);
  assert.equal(admitsOfTwins(2 ** 25, 9), true);
});

test("a restored listener plays nothing that was captured before it began", (t) => {
  t.mock.method(performance, "now", () => localMs);
  gate = new Gate(performance.now());
  roundTrip(0, 0);
  assert.deepEqual([admits(1, 1, 390), admits(1, 2, 0)], [false, true]);
});
