import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { Speaker } from "../src/speaker.js";
import type { Transport } from "../src/transports.js";
import { offerWebRtc, Peer } from "./support/peer.js";
import { AUDIO, MICROPHONE } from "./support/silent-audio.js";
import { Socket } from "./support/socket.js";

const PROMISED_GAP_MS = 500;
const FRAME_MS = 20;

/** How often a node reports, and after how long without a packet it says `unheard`. */
const SECOND_MS = 1000;

/** A caster on WebRTC, its network and its node, in simulated time. */
class Cast {
  readonly speaker: Speaker;
  sends = true;
  udp = true;
  tcp = true;
  #nowMs = 0;
  #heardMs = 0;
  #accepted = 0;
  readonly #statuses: object[] = [];

  private constructor(
    private readonly t: TestContext,
    transport?: Transport,
  ) {
    Object.assign(globalThis, { WebSocket: Socket, ...AUDIO });
    Socket.opened = [];
    offerWebRtc(t);
    t.mock.timers.enable({ apis: ["setTimeout"] });
    this.speaker = new Speaker(MICROPHONE, { url: "http://one", token: "t", transport });
    t.after(() => this.speaker.close());
  }

  static async start(t: TestContext, transport?: Transport): Promise<Cast> {
    const cast = new Cast(t, transport);
    await cast.run(2 * SECOND_MS);
    assert.equal(cast.speaker.state, "connected");
    return cast;
  }

  /** The last part of the path of each socket that the caster has opened. */
  get sockets(): string {
    return Socket.opened.map((socket) => socket.url.split("/").at(-1)).join();
  }

  /** Returns how long it ran. */
  async run(limitMs: number, isDone = () => false): Promise<number> {
    const fromMs = this.#nowMs;
    while (this.#nowMs - fromMs < limitMs && !isDone()) {
      this.#step();
      await settle();
    }
    return this.#nowMs - fromMs;
  }

  #step(): void {
    this.#nowMs += FRAME_MS;
    this.t.mock.timers.tick(FRAME_MS);
    const peer = Peer.opened.at(-1);
    if (peer && this.sends) peer.packetsSent++;
    if (this.sends && this.udp) this.#heardMs = this.#nowMs;
    if (this.#nowMs % SECOND_MS === 0) {
      const unheard = this.#nowMs - this.#heardMs >= SECOND_MS || undefined;
      this.#statuses.push({ type: "status", asked: "0", heardMs: 0, sentMs: 0, unheard });
    }
    if (!this.tcp) return;
    while (this.#accepted < Socket.opened.length) Socket.opened[this.#accepted++]?.accept("one");
    for (const status of this.#statuses.splice(0)) {
      for (const socket of Socket.opened) socket.tell(status);
    }
  }
}

/** How long the caster takes to be on WebSocket. UDP is lost just after a status, which is the worst moment. */
async function turnMs(cast: Cast): Promise<number> {
  await cast.run(FRAME_MS);
  cast.udp = false;
  return cast.run(10_000, () => cast.sockets === "follow,speak" && Peer.opened[0]?.closed === true);
}

test("a caster that loses only UDP turns to WebSocket at the second status that says so", async (t) => {
  const cast = await Cast.start(t);
  const waitedMs = await turnMs(cast);
  assert.ok(waitedMs <= 3 * SECOND_MS, `it waited ${waitedMs} ms`);

  await cast.run(10_000);
  assert.deepEqual([cast.speaker.state, cast.sockets], ["connected", "follow,speak"]);
});

test("known issue: and within the promised gap", async (t) => {
  const waitedMs = await turnMs(await Cast.start(t));

  const expected = () => assert.ok(waitedMs < PROMISED_GAP_MS, `it waited ${waitedMs} ms`);
  assert.throws(expected, /it waited \d{4} ms/, "this is fixed: remove its mark, and its row in the README");
});

test("one whose microphone is interrupted stays on WebRTC, even if it resumes just before a status", async (t) => {
  const cast = await Cast.start(t);
  cast.sends = false;
  await cast.run(4800);
  Object.assign(cast, { sends: true, udp: false }); // its first packets are still on their way
  await cast.run(200);
  cast.udp = true;
  await cast.run(3000);

  assert.equal(cast.sockets, "follow");
});

test("so does one whose whole network breaks off for two seconds", async (t) => {
  const cast = await Cast.start(t);
  cast.udp = cast.tcp = false;
  await cast.run(2200);
  cast.udp = cast.tcp = true;
  await cast.run(3000);

  assert.equal(cast.sockets, "follow");
});

test("and one that loses UDP again and again, for a second and a half", async (t) => {
  const cast = await Cast.start(t);
  for (let i = 0; i < 4; i++) {
    cast.udp = false;
    await cast.run(1500);
    cast.udp = true;
    await cast.run(500);
  }

  assert.equal(cast.sockets, "follow");
});

test("and one that was told to use WebRTC", async (t) => {
  const cast = await Cast.start(t, "webrtc");
  await turnMs(cast);

  assert.equal(cast.sockets, "follow");
});

test("one that cannot encode for WebSocket goes back to WebRTC, and does not end", async (t) => {
  const cast = await Cast.start(t);
  Object.assign(globalThis, { AudioEncoder: undefined });
  cast.udp = false;
  await cast.run(10_000, () => cast.sockets === "follow,speak");
  assert.equal(Peer.opened[0]?.closed, false);
  cast.udp = true;
  await cast.run(3000);

  assert.deepEqual([cast.speaker.state, cast.sockets], ["connected", "follow,speak,follow"]);
});
