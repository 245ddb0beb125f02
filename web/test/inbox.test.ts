import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Inbox, type Source } from "../src/inbox.js";
import type { Manifest } from "../src/room-message.js";
import { pass, simulateTime } from "./support/simulated-time.js";

const BACKEND = "0.1";
const ANA = "7.1";

/** An inbox whose listener has been seated for a while, unless it `isNew`. Its server's clock is its own. */
function open(t: TestContext, isNew = false) {
  simulateTime(t);
  const told: string[] = [];
  const orders: string[] = [];
  const inbox = new Inbox({
    onMessage: ({ sender, number }) => told.push(`${sender.participant}${number}`),
    onMissed: (sender, count) => told.push(`${sender.participant}missed ${count}`),
    lagMs: () => 100,
  });
  t.after(() => inbox.close());
  for (let i = 0; i < (isNew ? 1 : 5); i++) inbox.onStatus(7);
  const source: Source = { order: (text) => void orders.push(text), clock: { ageMs: (ms) => performance.now() - ms } };
  const message = (sender: string, number: number, more = {}) =>
    inbox.onItem(
      { type: "message", sender, number, sentMs: performance.now(), topic: "t", data: "", retain: false, ...more },
      source,
    );
  const manifest = (sender: string, first: number, last: number, more: Partial<Manifest> = {}) => {
    const fence = sender === ANA && { participant: "ana", floorGrant: 7, untilMs: performance.now() + 300 };
    inbox.onItem({ type: "manifest", sender, first, last, retained: [], ...fence, ...more }, source);
  };
  return { inbox, told, orders, message, manifest };
}

test("a hole is asked for, and holds back only its own sender", async (t) => {
  const { told, orders, message, manifest } = open(t);
  for (const number of [1, 3, 1]) message(BACKEND, number);
  manifest(BACKEND, 1, 3);
  message(ANA, 1);
  manifest(ANA, 1, 1);
  await pass(t, 100);
  assert.deepEqual([told, orders], [["1", "ana1"], ["resend 0.1 2"]]);

  for (const number of [2, 3, 2]) message(BACKEND, number);
  await pass(t, 6000);
  assert.deepEqual([told, orders.length], [["1", "ana1", "2", "3"], 1]);
});

test("a last message that never comes is reported as missed after 5 s, and is not handed over later", async (t) => {
  const { told, message, manifest } = open(t);
  manifest(BACKEND, 1, 2);
  await pass(t, 4990);
  assert.deepEqual(told, []);
  await pass(t, 10);
  message(BACKEND, 2);

  assert.deepEqual(told, ["missed 2"]);
});

test("after a long outage, the retained value comes in its place among those that were missed", (t) => {
  const { told, message, manifest } = open(t);
  message(BACKEND, 1);
  manifest(BACKEND, 1, 1);
  message(BACKEND, 9);
  manifest(BACKEND, 9, 9, { retained: [1, 5] });
  message(BACKEND, 5, { retain: true });

  assert.deepEqual(told, ["1", "missed 3", "5", "missed 3", "9"]);
});

test("of what was sent before it joined, a newcomer gets only the retained values, and misses nothing", async (t) => {
  const { told, orders, message, manifest } = open(t, true);
  const before = { sentMs: performance.now() - 500 };
  for (const number of [3, 41, 42]) message(BACKEND, number, { ...before, retain: true });
  message(BACKEND, 43);
  manifest(BACKEND, 30, 43, { retained: [3, 42] });
  await pass(t, 6000);

  assert.deepEqual([told, orders], [["3", "42", "43"], []]);
});

test("a speaker's message waits for a manifest that vouches for it, under the floor's present grant", async (t) => {
  const { inbox, told, orders, message, manifest } = open(t);
  message(ANA, 1);
  manifest(ANA, 1, 1, { untilMs: performance.now() });
  await pass(t, 100);
  assert.deepEqual([told, orders], [[], ["resend 7.1"]]);

  manifest(ANA, 1, 1);
  inbox.onStatus(8);
  message(ANA, 2);
  manifest(ANA, 1, 2);
  await pass(t, 5000);
  assert.deepEqual(told, ["ana1", "anamissed 1"]);
});

test("a speaker's caption is not hurried by the end of the fence that came with the one before", async (t) => {
  const { told, message, manifest } = open(t);
  message(ANA, 1);
  manifest(ANA, 1, 1);
  await pass(t, 290);
  message(ANA, 2, { captureMs: performance.now() });
  manifest(ANA, 1, 2);
  await pass(t, 90);
  assert.deepEqual(told, ["ana1"]);
  await pass(t, 10);

  assert.deepEqual(told, ["ana1", "ana2"]);
});

test("a message for a moment to come keeps its sender's later ones behind it", async (t) => {
  const { told, message, manifest } = open(t);
  message(BACKEND, 1, { captureMs: performance.now() + 5000 });
  message(BACKEND, 2);
  manifest(BACKEND, 1, 2);
  await pass(t, 5090);
  assert.deepEqual(told, []);
  await pass(t, 10);

  assert.deepEqual(told, ["1", "2"]);
});

test("at the room's end, a message whose moment is past is handed over, and the rest are reported as missed", (t) => {
  const { inbox, told, message, manifest } = open(t);
  message(BACKEND, 1, { captureMs: performance.now() });
  message(BACKEND, 2, { captureMs: performance.now() + 1000 });
  message(BACKEND, 3);
  manifest(BACKEND, 1, 4);
  inbox.onRoomEnded();

  assert.deepEqual(told, ["1", "missed 1", "3", "missed 1"]);
});

test("whatever is lost, repeated or overtaken, each number is handed over or reported once, in order", async (t) => {
  const { told, message, manifest } = open(t);
  let seed = 1;
  const random = (below: number) => {
    seed = (seed * 48_271) % 0x7fffffff;
    return seed % below;
  };
  const arriving = new Set<number>();
  for (let number = 1; number <= 500; number++) {
    for (let copies = random(4); copies > 0; copies--) {
      arriving.add(number);
      setTimeout(() => message(BACKEND, number), random(2000));
    }
    setTimeout(() => manifest(BACKEND, Math.max(1, number - 100), number), random(2000));
    await pass(t, 50);
  }
  await pass(t, 8000);

  const fates = told.flatMap((each) =>
    each.startsWith("missed") ? Array(Number(each.slice(7))).fill(0) : Number(each),
  );
  assert.deepEqual(
    fates,
    Array.from({ length: 500 }, (_, i) => (arriving.has(i + 1) ? i + 1 : 0)),
  );
});
