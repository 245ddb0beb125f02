import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { Speaker, type SpeakerOptions } from "../src/speaker.js";
import { offerWebRtc, Peer } from "./support/peer.js";
import { AUDIO, MICROPHONE } from "./support/silent-audio.js";
import { pass as passSilently, simulateTime } from "./support/simulated-time.js";
import { Socket } from "./support/socket.js";

const PROMISED_GAP_MS = 500;
const STEP_MS = 10;

/** A caster on WebSocket with two nodes, unless the options say otherwise, in simulated time. */
async function cast(t: TestContext, options: Partial<SpeakerOptions> = {}, lacking = {}): Promise<Speaker> {
  Object.assign(globalThis, { WebSocket: Socket, ...AUDIO, ...lacking });
  Socket.opened = [];
  simulateTime(t);
  const url = ["http://one", "http://two"];
  const speaker = new Speaker(MICROPHONE, { url, token: "t", transport: "websocket", ...options });
  t.after(() => speaker.close());
  await settle();
  return speaker;
}

async function accept(index: number, server: string, status: object = {}): Promise<Socket> {
  const socket = Socket.opened[index]?.accept(server, status) ?? assert.fail(`there is no socket ${index}`);
  await settle();
  return socket;
}

/** Meanwhile each server gives signs of life. */
async function pass(t: TestContext, ms: number): Promise<void> {
  for (let passedMs = STEP_MS; passedMs < ms; passedMs += STEP_MS) {
    for (const socket of Socket.opened) socket.tell({ type: "beacon" });
    await passSilently(t, STEP_MS);
  }
}

function hosts(): string[] {
  return Socket.opened.map(({ url }) => new URL(url).host);
}

test("a caster opens a main and a backup source of one application, on two nodes, with one token", async (t) => {
  const token = t.mock.fn(() => "t");
  await cast(t, { token });
  const [main, backup] = Socket.opened.map(({ url }) => new URL(url).searchParams);

  assert.deepEqual(hosts(), ["one", "two"]);
  assert.deepEqual([main?.get("way"), backup?.get("way")], ["main", "backup"]);
  assert.match(main?.get("app") ?? "", /^[0-9a-f]{16}$/);
  assert.equal(main?.get("app"), backup?.get("app"));
  assert.equal(token.mock.callCount(), 1);
});

test("a caster whose node is killed stays connected, and dials another at once", async (t) => {
  const speaker = await cast(t);
  const first = await accept(0, "one");
  await accept(1, "two");
  assert.equal(speaker.status?.standby, true);

  first.onclose?.();
  await pass(t, PROMISED_GAP_MS);

  assert.deepEqual(hosts(), ["one", "two", "two"]);
  assert.deepEqual([speaker.state, speaker.status?.server, speaker.status?.standby], ["connected", "two", false]);
});

test("a caster with one URL moves the way that is not heard to a machine that its node names", async (t) => {
  await cast(t, { url: "http://one" });
  const otherMachines = ["http://three"];
  const waiting = await accept(0, "one", { otherMachines, yielding: true });
  const heard = await accept(1, "one", { otherMachines, onAir: true });
  await pass(t, 100);
  assert.deepEqual([hosts(), waiting.closed], [["one", "one", "three"], false]);

  await accept(2, "three");

  assert.deepEqual([waiting.closed, heard.closed], [true, false]);
});

test("one node's refusal does not end a caster who is connected through another", async (t) => {
  const speaker = await cast(t);
  const heard = await accept(1, "two", { onAir: true });
  const refusal = { type: "end", reason: "room_ended", retryMs: 0, elsewhere: null };
  Socket.opened[0]?.tell(refusal);
  await settle();
  assert.equal(speaker.state, "connected");

  heard.tell(refusal);
  await settle();

  assert.equal(speaker.state, "ended");
});

test("a caster yields only to a source that is not its own", async (t) => {
  const speaker = await cast(t);
  await accept(0, "one", { yielding: true });
  await accept(1, "two", { onAir: true, yielding: false });
  assert.equal(speaker.status?.yielding, false);

  await accept(1, "two", { onAir: false, yielding: true });

  assert.equal(speaker.status?.yielding, true);
});

test("a caster is not on air by the word of a node that has missed a hand-off", async (t) => {
  const speaker = await cast(t);
  await accept(0, "one", { grant: 5, onAir: true });
  await accept(1, "two", { grant: 9, onAir: false });

  assert.equal(speaker.status?.onAir, false);
});

test("a caster with one URL that loses both its nodes at once dials another that they had named", async (t) => {
  await cast(t, { url: "http://one" });
  const otherMachines = ["http://two", "http://far"];
  const heard = await accept(0, "one", { otherMachines, onAir: true });
  await accept(1, "one", { otherMachines });
  await pass(t, 100);
  const waiting = await accept(2, "two", { otherMachines: ["http://one", "http://far"] });

  for (const socket of [heard, waiting]) socket.onclose?.();
  for (let round = 0; round < 3; round++) {
    await pass(t, PROMISED_GAP_MS);
    for (const socket of Socket.opened) socket.onclose?.();
  }

  assert.ok(hosts().includes("far"), `it dialled ${hosts()}`);
});

test("a caster has no standby in a way whose audio could not go on air", async (t) => {
  const speaker = await cast(t);
  await accept(0, "one", { ready: false });
  await accept(1, "two", { onAir: true });

  assert.equal(speaker.status?.standby, false);
});

test("a way that opens late, and takes a later grant for the next one, is bound to the first", async (t) => {
  const speaker = await cast(t, { grant: "next" });
  await accept(0, "one", { grant: 5, boundTo: 5, onAir: true });
  await accept(0, "one", { grant: 9, boundTo: 5, onAir: false });

  const late = await accept(1, "two", { grant: 9, boundTo: 9, onAir: true });

  assert.deepEqual([late.orders().at(-1), speaker.status?.onAir], ["!grant 5", false]);
});

test("a way that took the last turn's grant for the next one is bound to the caster's own", async (t) => {
  const speaker = await cast(t, { grant: "next" });
  speaker.bindTo(9);
  const stale = await accept(0, "one", { grant: 9, boundTo: 5 });
  const heard = await accept(1, "two", { grant: 9, boundTo: 9, onAir: true });

  assert.deepEqual([stale.said.at(-1), heard.said.at(-1) === "!grant 9", heard.closed], ["!grant 9", false, false]);
});

for (const grant of ["next", 3, undefined] as const) {
  test(`a caster with grant ${grant} tells its nodes of a binding at once, and sends no RTP until they have it`, async (t) => {
    offerWebRtc(t);
    const speaker = await cast(t, { grant, transport: "webrtc" });
    const boundTo = grant === 3 ? grant : 0;
    const sockets = [await accept(0, "one", { boundTo }), await accept(1, "two", { boundTo })];
    const sending = () => Peer.opened.map(({ track }) => track !== null);
    assert.deepEqual(sending(), [true, true]);

    speaker.bindTo(5);
    for (const socket of sockets) assert.deepEqual(socket.orders(), ["!grant 5"]);
    assert.deepEqual(sending(), [false, false]);

    await accept(1, "two", { boundTo: 5 });
    assert.deepEqual(sending(), [false, true]);
  });
}

test("a browser that cannot encode for a WebSocket sends twice by WebRTC", async (t) => {
  offerWebRtc(t);
  const speaker = await cast(t, { transport: undefined }, { AudioEncoder: undefined });
  await accept(0, "one");
  await accept(1, "two");

  assert.deepEqual([Peer.opened.length, speaker.status?.standby], [2, true]);
});

test("a browser with neither WebRTC nor an encoder ends as unsupported", async (t) => {
  const onState = t.mock.fn<NonNullable<SpeakerOptions["onState"]>>();
  await cast(t, { transport: undefined, onState }, { AudioEncoder: undefined });

  const [state, cause] = onState.mock.calls.at(-1)?.arguments ?? [];
  assert.deepEqual([state, cause?.reason], ["ended", "unsupported_browser"]);
});

test("a caster with one URL and no UDP turns to another cell by WebSocket when its own is lost", async (t) => {
  await cast(t, { url: "http://one", transport: undefined });
  await accept(0, "one", { otherMachines: ["http://near", "http://far"] });
  await pass(t, 100);
  await accept(1, "near", { otherMachines: ["http://one", "http://far"] });
  assert.deepEqual(hosts(), ["one", "near"]);

  for (let passedMs = 0; passedMs < 10_000; passedMs += 100) {
    for (const socket of Socket.opened) socket.onclose?.();
    await pass(t, 100);
  }
  assert.ok(hosts().includes("far"));
});

test("a short stall of TCP does not cost a caster its WebRTC connections", async (t) => {
  offerWebRtc(t);
  const speaker = await cast(t, { transport: "webrtc" });
  await accept(0, "one");
  await accept(1, "two");
  await pass(t, 500);

  await passSilently(t, 1000);

  assert.deepEqual([speaker.state, Peer.opened.length], ["connected", 2]);
});
