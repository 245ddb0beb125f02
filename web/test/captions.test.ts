// The limits on time that messages.test.ts measures in a real browser, in simulated time.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type { ListenerOptions, Transport } from "../src/index.js";
import { SimulatedRoom } from "./support/simulated-room.js";
import { Socket } from "./support/socket.js";

const IN_STEP_MS = 40;

async function open(t: TestContext, transport: Transport, options?: Partial<ListenerOptions>): Promise<SimulatedRoom> {
  const room = new SimulatedRoom(t, transport, options);
  await room.run(5000);
  return room;
}

/** Returns their capture times. */
async function caption(room: SimulatedRoom, count: number): Promise<number[]> {
  const capturesMs = [];
  for (let i = 0; i < count; i++) {
    capturesMs.push(room.caption());
    await room.run(40);
  }
  return capturesMs;
}

function assertInStep(room: SimulatedRoom, capturesMs: number[], delayMs = 0): void {
  assert.deepEqual([room.told.map(({ number }) => number), room.missed], [capturesMs.map((_, i) => i + 1), 0]);
  // A frame that is skipped, to win back the time that a failover has cost, is never heard.
  const offsetsMs = room.told
    .map(({ atMs }, i) => atMs - room.heardMs(capturesMs[i] ?? 0) - delayMs)
    .filter((ms) => !Number.isNaN(ms));
  assert.ok(offsetsMs.length > 0.9 * capturesMs.length);
  assert.deepEqual(
    offsetsMs.filter((ms) => Math.abs(ms) > IN_STEP_MS),
    [],
  );
}

for (const transport of ["websocket", "webrtc"] as const) {
  for (const closes of [true, false]) {
    test(`by ${transport}, each caption comes with its word through a server that ${closes ? "is killed" : "falls silent"}`, async (t) => {
      const room = await open(t, transport);
      const capturesMs = await caption(room, 10);
      room.kill("one", closes);
      capturesMs.push(...(await caption(room, 200)));
      await room.run(1000);

      assert.equal(room.listener.status?.server, "two");
      assertInStep(room, capturesMs);
    });
  }

  test(`by ${transport}, a delay of a minute holds captions as long as their words, and the room's end behind them`, async (t) => {
    const room = await open(t, transport, { delayMs: 60_000 });
    const capturesMs = await caption(room, 10);
    await room.run(500);
    room.end("room_ended");
    await room.run(59_000);
    assert.deepEqual([room.told.length, room.listener.state], [0, "connected"]);
    await room.run(1100);

    assertInStep(room, capturesMs, 60_000);
    assert.equal(room.listener.state, "ended");
  });
}

test("a caption waits for a word that is played later than the speaker was vouched for", async (t) => {
  const room = await open(t, "webrtc");
  room.jitterBufferMs = 700;
  const capturesMs = await caption(room, 3);
  await room.run(1500);

  assertInStep(room, capturesMs);
});

test("no caption is handed over past its speaker's fence, however late its word is played", async (t) => {
  const room = await open(t, "webrtc");
  room.jitterBufferMs = 700;
  room.fencedMs = performance.now() + 500;
  await caption(room, 20);
  await room.run(6000);

  assert.ok(room.told.every(({ atMs }) => atMs < room.fencedMs));
  assert.ok(room.told.length > 0 && room.missed > 0);
  assert.equal(room.told.length + room.missed, 20);
});

test("a longer delay holds what waits for longer, and a shorter one loses no message", async (t) => {
  const room = await open(t, "websocket", { delayMs: 2000 });
  const capturesMs = await caption(room, 5);
  await room.run(1000);
  room.listener.delayMs = 5000;
  await room.run(5000);
  assertInStep(room, capturesMs, 5000);

  await caption(room, 5);
  await room.run(1000);
  room.listener.delayMs = 0;
  await room.run(10);
  assert.equal(room.told.length, 10);
  for (const wrong of [-1, 60_001, Number.NaN])
    assert.throws(() => Reflect.set(room.listener, "delayMs", wrong), RangeError);
});

test("a caption that waits for its word when the room ends comes before the end", async (t) => {
  const room = await open(t, "websocket", { delayMs: 1000 });
  room.caption();
  await room.run(100);
  room.end("room_ended");
  await room.run(1100);

  assert.deepEqual([room.told.length, room.listener.state], [1, "ended"]);
});

test("a listener that is removed is played no more of what waits in its delay", async (t) => {
  const room = await open(t, "websocket", { delayMs: 2000 });
  await caption(room, 5);
  await room.run(500);
  room.end("removed");
  await room.run(3000);

  assert.deepEqual([room.told, room.states.at(-1), room.listener.audio.srcObject], [[], "ended", null]);
});

test("a listener with no callback for messages asks for none", async (t) => {
  await open(t, "websocket", { onMessage: undefined });

  assert.ok(Socket.opened.length > 0 && Socket.opened.every(({ url }) => !url.includes("wants")));
});
