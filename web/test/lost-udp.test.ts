import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { Speaker } from "../src/speaker.js";
import { offerWebRtc } from "./support/peer.js";
import { AUDIO, MICROPHONE } from "./support/silent-audio.js";
import { Socket } from "./support/socket.js";

const PROMISED_GAP_MS = 500;
const STEP_MS = 20;
const STATUS_EVERY_MS = 1000;

/** Chromium gives a connection up no sooner. */
const GIVE_UP_MS = 5000;

test("known issue: a caster that loses only UDP turns to WebSocket within the promised gap", async (t) => {
  Object.assign(globalThis, { WebSocket: Socket, ...AUDIO });
  offerWebRtc(t);
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const speaker = new Speaker(MICROPHONE, { url: "http://one", token: "t" });
  t.after(() => speaker.close());
  await settle();
  const follower = Socket.opened[0]?.accept("one") ?? assert.fail("no socket was opened");
  await settle();
  assert.deepEqual([speaker.state, speaker.transport], ["connected", "webrtc"]);

  const offAir = { participant: "ana", speaker: "ana", grant: 1, onAir: false, yielding: false };
  let waitedMs = 0;
  for (; speaker.transport === "webrtc" && waitedMs < GIVE_UP_MS; waitedMs += STEP_MS) {
    if (waitedMs % STATUS_EVERY_MS === 0)
      follower.tell({ type: "status", asked: "0", heardMs: 0, sentMs: 0, ...offAir });
    t.mock.timers.tick(STEP_MS);
    await settle();
  }

  const expected = () => assert.ok(waitedMs < PROMISED_GAP_MS, `it waited ${waitedMs} ms`);
  assert.throws(expected, /it waited \d{4} ms/, "this is fixed: remove its mark, and its row in the README");
});
