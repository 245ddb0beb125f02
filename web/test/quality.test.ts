import assert from "node:assert/strict";
import { test } from "node:test";
import type { Frame } from "../src/gate.js";
import { emptyReading, QualityMeter, RtpReader, SocketReader } from "../src/quality.js";

function frame(sequence: number, captureMs: number): Frame {
  return {
    grant: 1n,
    sequence: BigInt(sequence),
    captureMs,
    durationUs: 20_000,
    placeUs: undefined,
    payload: new Uint8Array(1),
  };
}

test("a report has the time to join and a reconnection's gap, and forgets the gap after eight seconds", () => {
  const meter = new QualityMeter(1000);
  const second = { packets: 45, lostPackets: 5, playedMs: 950, concealedMs: 50, gapMs: 40, delayMs: 130.2 };
  meter.onConnected(1400);
  meter.onLost(5000);
  meter.onConnected(5900);
  meter.add(second, 6900);
  assert.equal(meter.report("webrtc", 31), "quality 5 3 900 100 50 131 400 31");

  meter.add(emptyReading(), 15_000);
  assert.equal(meter.report("websocket", Infinity), "quality 5 4 0 0 0 0 400 0");
});

test("on a WebSocket, lost and late frames leave gaps and a speaker's pause does not", () => {
  const reader = new SocketReader();
  reader.onPlayed(frame(1, 0), 100, 100);
  reader.onPlayed(frame(2, 3000), 3130, 130);
  assert.deepEqual(reader.take(), { ...emptyReading(), packets: 2, playedMs: 40, delayMs: 130 });

  reader.onPlayed(frame(5, 3060), 3190, 130);
  reader.onPlayed(frame(6, 3080), 3300, 220);
  assert.deepEqual(reader.take(), {
    packets: 2,
    lostPackets: 2,
    playedMs: 40,
    concealedMs: 130,
    gapMs: 90,
    delayMs: 220,
  });
});

test("on WebRTC, a second and a half without packets is a gap only if packets were lost", () => {
  for (const [packetsLost, gapMs] of [
    [0, 0],
    [75, 1500],
  ]) {
    const reader = new RtpReader();
    const at = (ms: number, concealedMs: number) => ({
      packetsReceived: (ms - concealedMs) / 20,
      totalSamplesReceived: 48 * ms,
      concealedSamples: 48 * concealedMs,
      silentConcealedSamples: 48 * Math.max(0, concealedMs - 100),
      concealmentEvents: Math.sign(concealedMs),
    });
    reader.take(at(1000, 0), 80);
    assert.deepEqual(reader.take(at(2000, 1000), 0), emptyReading());

    assert.equal(reader.take({ ...at(3000, 1500), packetsLost }, 80).gapMs, gapMs);
  }
});
