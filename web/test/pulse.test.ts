import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Link } from "../src/link.js";
import { watchPulse, watchRtpPulse } from "../src/pulse.js";
import { pass, simulateTime } from "./support/simulated-time.js";
import { Socket } from "./support/socket.js";

const STEP_MS = 10;
const BEACON_MS = 160;

/** Whether a WebRTC link with a standby still plays, if its socket closes and its audio stops this much later, for so long. */
async function outlastsSilence(t: TestContext, audioAfterCloseMs: number, silentMs = 1000): Promise<boolean> {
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
  await pass(t, silentMs);
  await play(200);
  return link.plays;
}

test("a pause in speech does not make the listeners whom a standby carries all connect again at once", async (t) => {
  assert.equal(await outlastsSilence(t, 500), true);
});

test("a listener whose audio ends together with its socket gives the link up", async (t) => {
  assert.equal(await outlastsSilence(t, 100), false);
});

test("a listener whose server also had the speaker waits for the speaker's other way", async (t) => {
  assert.equal(await outlastsSilence(t, 0, 350), true);
});

/** Whether a link in a silence still plays after its socket has stalled, if padding comes for so long. */
async function outlastsStall(t: TestContext, paddingMs: number): Promise<boolean> {
  Object.assign(globalThis, { WebSocket: Socket });
  Socket.opened = [];
  simulateTime(t);
  const link = new Link("webrtc");
  void link.openLine(new URL("http://one/v1/follow"), "session");
  Socket.opened[0]?.accept("one", { standby: true });
  const startMs = performance.now();
  const arrivals = async () => {
    const count = Math.floor(Math.min(performance.now() - startMs, paddingMs) / BEACON_MS);
    return { count, quietMs: count ? performance.now() - startMs - count * BEACON_MS : Infinity };
  };
  watchRtpPulse(link, () => 0, arrivals);

  await pass(t, 2000);
  return link.plays;
}

test("a stall of TCP in a silence is not taken for a lost network", async (t) => {
  assert.equal(await outlastsStall(t, Infinity), true);
});

test("but it is if the padding stops too", async (t) => {
  assert.equal(await outlastsStall(t, 1300), false);
});
