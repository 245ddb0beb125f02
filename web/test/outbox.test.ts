import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Outbox } from "../src/outbox.js";
import { ServerClock } from "../src/server-clock.js";
import { Signaller } from "../src/signaller.js";
import { pass, simulateTime } from "./support/simulated-time.js";

/** A socket whose server's clock is 500 ms ahead. It keeps the JSON of each order. */
function line() {
  const clock = new ServerClock();
  clock.onAnswer(performance.now(), performance.now() + 500, performance.now() + 500);
  const sent: Record<string, unknown>[] = [];
  return { clock, sent, order: (text: string) => void sent.push(JSON.parse(text.replace(/^\w+ /, ""))) };
}

function open(t: TestContext) {
  simulateTime(t);
  const [main, backup] = [line(), line()];
  const lines = [main, backup];
  return { main, backup, lines, outbox: new Outbox(7, () => lines) };
}

test("a message goes by both ways under one number, and by a new way until one has confirmed it", async (t) => {
  const { main, backup, lines, outbox } = open(t);
  const result = outbox.send("caption", "hi", { captureMs: performance.now() });
  const wanted = [{ grant: 7, number: 1, topic: "caption", data: "aGk=", captureMs: performance.now() + 500 }];
  const [third, fourth] = [line(), line()];
  lines.splice(0, 1, third);
  outbox.flush();
  outbox.onAnswer(backup, 1, "no_floor");
  outbox.onAnswer(third, 1, "accepted");
  lines.push(fourth);
  outbox.flush();

  assert.deepEqual([main.sent, backup.sent, third.sent, fourth.sent], [wanted, wanted, wanted, []]);
  assert.equal(await result, "accepted");
});

test("a number that every way has refused is used again, and one that a silent way may have sent is not", async (t) => {
  const { main, backup, outbox } = open(t);
  const refused = outbox.send("t", "", {});
  for (const way of [main, backup]) outbox.onAnswer(way, 1, "unsupported");
  const doubtful = outbox.send("t", "", {});
  outbox.onAnswer(main, 1, "no_floor");
  await pass(t, 5000);
  void outbox.send("t", "", {});

  assert.deepEqual([await refused, await doubtful], ["unsupported", "unconfirmed"]);
  assert.deepEqual(
    main.sent.map(({ number }) => number),
    [1, 1, 2],
  );
});

test("what no room would take is refused before it has a number", async (t) => {
  const { main, outbox } = open(t);
  const refusals = [
    outbox.send("t", new Uint8Array(1025), {}),
    ...["", "é".repeat(33), "stagecast.listeners", "\ud800"].map((topic) => outbox.send(topic, "", {})),
    ...[Date.UTC(2030), Number.NaN].map((captureMs) => outbox.send("t", "", { captureMs })),
  ];
  for (let i = 0; i < 7; i++) void outbox.send("t", new Uint8Array(1024), { retain: true });
  refusals.push(outbox.send("t", new Uint8Array(1024), {}));
  await pass(t, 4000);
  for (const topic of "ab") void outbox.send(topic, new Uint8Array(1024), { retain: true });
  refusals.push(outbox.send("c", new Uint8Array(1024), { retain: true }));

  assert.equal(
    (await Promise.all(refusals)).join(" "),
    "too_large bad_topic bad_topic bad_topic bad_topic bad_time bad_time too_fast too_large",
  );
  assert.equal(main.sent.at(-1)?.number, 9);
});

test("a new way is given the latest value of each retained topic", (t) => {
  const { main, lines, outbox } = open(t);
  ["score 1", "map a", "score 2", "map "].forEach((each, i) => {
    const [topic = "", value = ""] = each.split(" ");
    void outbox.send(topic, value, { retain: true });
    outbox.onAnswer(main, i + 1, "accepted");
  });
  const next = line();
  lines.push(next);
  outbox.flush();

  assert.deepEqual(
    next.sent.map(({ number }) => number),
    [3],
  );
});

const NO_HAND = { turn: 0, raisedAtMs: 0, nowMs: 1, waitMs: 0 };

test("reactions are repeated until their server has counted them, and never to another", (t) => {
  simulateTime(t);
  const [first, second] = [line(), line()];
  const signaller = new Signaller(false, () => {});
  signaller.react("clap", 15);
  signaller.react("wow", 15);
  signaller.onStatus(first);
  signaller.react("clap", 1);
  signaller.onStatus(first);
  signaller.onAnswer(first, { ...NO_HAND, batch: 1 });
  signaller.onStatus(first);
  signaller.onStatus(second);

  assert.deepEqual(
    first.sent.map(({ batch, reactions }) => [batch, reactions]),
    [
      [1, { clap: 15, wow: 5 }],
      [1, { clap: 15, wow: 5 }],
      [2, { clap: 1 }],
    ],
  );
  assert.deepEqual(second.sent, []);
  assert.throws(() => signaller.react("", 1), TypeError);
  assert.throws(() => signaller.react("clap", 0.5), TypeError);
});

test("a hand keeps its time at another server, until the relay lowers it", (t) => {
  simulateTime(t);
  const [first, second] = [line(), line()];
  const onLowered = t.mock.fn();
  const signaller = new Signaller(false, onLowered);
  signaller.setHand(true);
  signaller.onStatus(first);
  signaller.onAnswer(first, { ...NO_HAND, batch: 0, turn: 1, raisedAtMs: 500, nowMs: 600 });
  signaller.onStatus(second);
  signaller.onAnswer(second, { ...NO_HAND, batch: 0, turn: 1 });
  signaller.onStatus(second);

  assert.deepEqual(second.sent, [{ batch: 0, reactions: {}, turn: 1, ageMs: 0, raisedAtMs: 500, confirmedAtMs: 600 }]);
  assert.deepEqual([signaller.isHandUp, onLowered.mock.callCount()], [false, 1]);
});
