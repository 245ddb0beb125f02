import assert from "node:assert/strict";
import { test } from "node:test";
import { type Clock, Gate } from "../src/gate.js";
import { RtpTracks } from "../src/rtp-tracks.js";
import { Talkers } from "../src/talkers.js";
import { VoicePlayhead } from "../src/voice-playhead.js";

const ANN = 2n ** 52n + 9n;
const BO = 2n ** 52n + 3n;
const FRESH: Clock = { ageMs: () => 0 };

function message(grant: bigint, sequence: number, payload = [1], captureMs = 0): ArrayBuffer {
  const bytes = Uint8Array.of(...new Uint8Array(28), ...payload);
  const view = new DataView(bytes.buffer);
  view.setBigUint64(0, grant);
  view.setBigUint64(8, BigInt(sequence));
  view.setBigUint64(16, BigInt(1000 * captureMs));
  return bytes.buffer;
}

/** Under the floor's grant 7, with a gain of -12 dB. */
function voice(grant: bigint, sequence: number, name = "", floorGrant = 7): ArrayBuffer {
  const text = new TextEncoder().encode(name);
  return message(grant, sequence, [floorGrant, 256 - 12, 100, text.length, ...text, 0xf8]);
}

test("each voice has an order of its own, and keeps its name", () => {
  const gate = new Gate();
  const offered = [voice(ANN, 50, "zoë"), voice(BO, 1, "bo"), voice(ANN, 50), voice(ANN, 51), voice(BO, 1)];
  const passed = offered.map((each) => gate.admit(each, FRESH));
  assert.deepEqual(
    passed.map((frame) => frame?.voice?.participant),
    ["zoë", "bo", undefined, "zoë", undefined],
  );
  assert.deepEqual([passed[0]?.voice?.gainDb, [...(passed[0]?.payload ?? [])]], [-12, [0xf8]]);
});

test("a stage and a lone holder fence each other, voices do not, and a mix is not played beside them", () => {
  const gate = new Gate();
  const offered = [
    voice(ANN, 1, "", 8),
    voice(BO, 1, "", 7),
    message(6n, 1),
    message(8n, 1),
    message(9n, 1),
    voice(ANN, 2, "", 8),
    voice(ANN, 3, "", 10),
  ];
  assert.deepEqual(
    offered.map((each) => gate.admit(each, FRESH) !== undefined),
    [true, true, false, false, true, false, true],
  );
});

test("a speaker's listener takes a voice for its own until it is known to be another's", () => {
  const gate = Object.assign(new Gate(), { ownVoice: "ann" });
  const offered = [voice(BO, 1), voice(BO, 2, "bo"), voice(BO, 3), voice(ANN, 1, "ann")];
  assert.deepEqual(
    offered.map((each) => gate.admit(each, FRESH)?.voice?.mayBeOwn),
    [true, false, false, true],
  );
});

test("a voice's frame that is cut short is dropped", () => {
  for (const payload of [[0x80], [7, 0, 0], [7, 0, 0, 9, 65], [7, 0, 0, 0]]) {
    assert.equal(new Gate().admit(message(ANN, 1, payload), FRESH), undefined);
  }
});

test("by WebRTC a frame's age has its wait on the way, by the clock of whichever server sent it", (t) => {
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  const ages: number[] = [];
  const tracks = new RtpTracks(() => 20, {
    onVoice: (bytes, clock) => ages.push(Math.round(clock.ageMs(Number(new DataView(bytes).getBigUint64(16)) / 1000))),
    onStream: () => {},
  });
  const arrive = (atMs: number, server: number, sentMs: number) => {
    const frame = new Uint8Array(message(ANN, 1, [1], sentMs - 30));
    const packet = Uint8Array.of(0xff, 0, 0, 0, 0, server, ...new Uint8Array(8), 0, frame.length, ...frame);
    new DataView(packet.buffer).setBigUint64(6, BigInt(1000 * sentMs));
    nowMs = atMs;
    tracks.onPacket(packet.buffer, atMs);
  };
  arrive(0, 1, 9000);
  arrive(400, 1, 9020);
  arrive(420, 2, 500);
  assert.deepEqual(ages, [40, 418, 40]);
});

test("who is talking is told when the sound is played, and not when it is scheduled", (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const clock = { currentTime: 0 };
  const told: string[] = [];
  let nowMs = 0;
  const talkers = new Talkers(clock, (names) => told.push(`${nowMs}: ${names}`));
  talkers.onScheduled({ participant: "bo", startS: 0.055, endS: 0.075, power: 0.01, latencyMs: 0 });
  talkers.onScheduled({ participant: "ann", startS: 0.105, endS: 0.125, power: 0.01, latencyMs: 0 });
  talkers.onScheduled({ participant: "cy", startS: 0.105, endS: 0.125, power: 1e-6, latencyMs: 0 });
  while (nowMs < 1000) {
    nowMs += 10;
    clock.currentTime = nowMs / 1000;
    t.mock.timers.tick(10);
  }
  assert.deepEqual(told, ["60: bo", "110: ann,bo", "480: ann", "530: "]);
});

test("the frames that lead up to a word add no delay to it", () => {
  const playhead = new VoicePlayhead();
  const usualS = playhead.place(0, 30, 0.02) ?? 0;
  playhead.onSilence();
  const wordS = [70, 50, 30].map((ageMs) => playhead.place(1, ageMs, 0.02, ageMs > 30)).at(-1) ?? 0;
  assert.ok(Math.abs(wordS - 1 - usualS) < 0.001, `it waited ${wordS - 1} s`);
});

/** Plays 20 s of a voice whose frames come this late, in order. Returns how often it ran dry, and the last frame's wait. */
function playVoice(lateMs: (frame: number) => number): { holes: number; waitMs: number } {
  const playhead = new VoicePlayhead();
  let [nowS, endS, holes, waitMs] = [0, 0, -1, 0];
  for (let frame = 0; frame < 1000; frame++) {
    nowS = Math.max(nowS, (20 * frame + lateMs(frame)) / 1000);
    const startS = playhead.place(nowS, 1000 * nowS - 20 * frame, 0.02);
    if (startS === undefined) continue;
    holes += Number(startS > endS + 1e-6);
    [endS, waitMs] = [startS + 0.02, 1000 * startS - 20 * frame];
  }
  return { holes, waitMs };
}

test("a voice's cushion grows until frames that come in bundles are played without holes", () => {
  const { holes, waitMs } = playVoice((frame) => (frame < 100 ? 0 : 20 * (5 - (frame % 6))));
  assert.ok(holes <= 2 && waitMs < 200, `${holes} holes, and a wait of ${waitMs} ms`);
});

test("a voice's cushion shrinks again after a stall", () => {
  const { holes, waitMs } = playVoice((frame) => (frame === 100 ? 100 : 0));
  assert.ok(holes === 1 && waitMs < 60, `${holes} holes, and a wait of ${waitMs} ms`);
});
