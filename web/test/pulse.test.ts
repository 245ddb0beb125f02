import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Link } from "../src/link.js";
import { watchPulse } from "../src/pulse.js";
import { pass, simulateTime } from "./support/simulated-time.js";
import { Socket } from "./support/socket.js";

const STEP_MS = 10;

/** Whether a WebRTC link with a standby still plays, if its socket closes and its audio stops this much later. */
async function outlastsSilence(t: TestContext, audioAfterCloseMs: number): Promise<boolean> {
  Object.assign(globalThis, { WebSocket: Socket });
  Socket.opened = [];
  simulateTime(t);
  const link = new Link("webrtc");
  void link.openLine(new URL("http://one/v1/follow"), "session");
  const socket = Socket.opened[0]?.accept("one", { standby: true });
  let packets = 0;
  watchPulse(
    link,
    () => packets,
    () => [link.line],
  );
  const play = async (ms: number) => {
    for (let passedMs = 0; passedMs < ms; passedMs += STEP_MS) {
      packets++;
      await pass(t, STEP_MS);
    }
  };

  await play(500);
  socket?.onclose?.();
  await play(audioAfterCloseMs);
  await pass(t, 1000);
  return link.plays;
}

test("a pause in speech does not make the listeners whom a standby carries all connect again at once", async (t) => {
  assert.equal(await outlastsSilence(t, 500), true);
});

test("a listener whose audio ends together with its socket gives the link up", async (t) => {
  assert.equal(await outlastsSilence(t, 100), false);
});
