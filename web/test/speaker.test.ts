import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { Speaker } from "../src/speaker.js";
import { AUDIO, MICROPHONE } from "./support/silent-audio.js";
import { Socket } from "./support/socket.js";

const PROMISED_GAP_MS = 500;
const STEP_MS = 10;

/** How long a caster on WebSocket takes to dial its second node once the first is lost, in simulated time. */
async function redialMs(t: TestContext, lose: (socket: Socket) => void): Promise<number> {
  Object.assign(globalThis, { WebSocket: Socket, ...AUDIO });
  Socket.opened = [];
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const speaker = new Speaker(MICROPHONE, { url: ["http://one", "http://two"], token: "t", transport: "websocket" });
  await settle();
  const first = Socket.opened[0]?.accept("one") ?? assert.fail("no socket was opened");
  await settle();
  assert.equal(speaker.state, "connected");

  lose(first);
  let waitedMs = 0;
  for (; Socket.opened.length === 1 && waitedMs < 10_000; waitedMs += STEP_MS) {
    t.mock.timers.tick(STEP_MS);
    await settle();
  }
  speaker.close();
  assert.equal(Socket.opened[1]?.url, "ws://two/v1/speak");
  return waitedMs;
}

test("a caster whose node is killed dials another at once", async (t) => {
  const waitedMs = await redialMs(t, (socket) => socket.onclose?.());

  assert.ok(waitedMs < PROMISED_GAP_MS, `it waited ${waitedMs} ms`);
});

test("known issue: so does one whose node falls silent", async (t) => {
  const waitedMs = await redialMs(t, () => {});

  const expected = () => assert.ok(waitedMs < PROMISED_GAP_MS, `it waited ${waitedMs} ms`);
  assert.throws(expected, /it waited 2\d{3} ms/, "this is fixed: remove its mark, and its row in the README");
});
