// The client's share of each limit on time that the tests in a real browser measure, in simulated time.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Listener, Monitor } from "../src/index.js";
import { AUDIO } from "./support/silent-audio.js";
import { pass, simulateTime } from "./support/simulated-time.js";
import { Socket } from "./support/socket.js";

const PROMISED_GAP_MS = 500;
const NEW_NETWORK_GAP_MS = 1000;
const FRAME_MS = 20;
const STEP_MS = 10;
const ROUND_TRIP_MS = 50;
const STATUS_EVERY_MS = 1000;

/** TCP, the upgrade to a WebSocket, and the join. */
const TRIPS_TO_OPEN = 3;

const SERVERS = ["one", "two", "three"];

/** A server's end of one socket. Its clock is the client's, and a standby plays only when it is asked to. */
class Session {
  readonly server: string;
  isLost = false;
  #plays: boolean;
  #read = 0;
  #asked = "";
  #statusAtMs: number;
  #isOpen = false;
  readonly #onTheWay: { atMs: number; arrive(): void }[] = [];

  constructor(readonly socket: Socket) {
    const url = new URL(socket.url);
    this.server = url.host;
    this.#plays = !url.pathname.endsWith("standby");
    this.#statusAtMs = socket.madeMs + (TRIPS_TO_OPEN - 1) * ROUND_TRIP_MS;
  }

  step(isSpeaking: boolean): void {
    const nowMs = performance.now();
    if (this.isLost || this.socket.closed) return;
    if (!this.#isOpen) {
      if (nowMs < this.#statusAtMs) return;
      this.#isOpen = true;
      this.socket.onopen?.();
      if (this.#plays) this.#nameStandby();
    }
    for (const text of this.socket.said.slice(this.#read)) this.#hear(text);
    this.#read = this.socket.said.length;
    if (nowMs >= this.#statusAtMs) this.#sendStatus();
    if (this.#plays && nowMs % FRAME_MS === 0 && isSpeaking) this.#send(frame(nowMs));
    else if (this.#plays && nowMs % 200 === 0) this.#send(JSON.stringify({ type: "beacon" }));
    while ((this.#onTheWay[0]?.atMs ?? Infinity) <= nowMs) this.#onTheWay.shift()?.arrive();
  }

  #hear(text: string): void {
    if (/^[\d.]+$/.test(text)) this.#asked = text;
    if (text === "!cover" || text === "!take") this.#plays = true;
    if (text === "!now" || text === "!take") this.#statusAtMs = 0;
    if (text === "!take") this.#nameStandby();
  }

  #nameStandby(): void {
    const url = `http://${SERVERS[(SERVERS.indexOf(this.server) + 1) % SERVERS.length]}`;
    this.#send(JSON.stringify({ type: "standby", url, ticket: "ticket" }));
  }

  #sendStatus(): void {
    const { server } = this;
    const clock = { asked: this.#asked, heardMs: Number(this.#asked), sentMs: performance.now() };
    const stage = { participant: "ben", stage: [{ participant: "ben" }] };
    this.#send(JSON.stringify({ type: "status", server, machine: server, grant: 1, ...stage, ...clock }));
    this.#statusAtMs = performance.now() + STATUS_EVERY_MS;
  }

  /** The whole round trip is spent on the way down. */
  #send(data: string | ArrayBuffer): void {
    this.#onTheWay.push({ atMs: performance.now() + ROUND_TRIP_MS, arrive: () => this.socket.onmessage?.({ data }) });
  }
}

function frame(captureMs: number): ArrayBuffer {
  const message = new DataView(new ArrayBuffer(29));
  message.setBigUint64(0, 1n);
  message.setBigUint64(8, BigInt(captureMs / FRAME_MS));
  message.setBigInt64(16, BigInt(1000 * captureMs));
  message.setUint32(24, 1000 * FRAME_MS);
  return message.buffer;
}

/** A client that plays a cell's audio by WebSocket, and has a standby. */
class Show {
  readonly client: Listener | Monitor;
  readonly states: string[] = [];
  readonly sessions: Session[] = [];
  readonly silent = new Set<string>();
  isSpeaking = true;
  readonly #decodedAtMs: number[] = [];

  static async start(t: TestContext, kind: typeof Listener | typeof Monitor): Promise<Show> {
    const show = new Show(t, kind);
    await show.run(3000);
    assert.deepEqual([show.client.status?.server, show.client.status?.standby], ["one", true]);
    return show;
  }

  private constructor(
    private readonly t: TestContext,
    kind: typeof Listener | typeof Monitor,
  ) {
    const decodedAtMs = this.#decodedAtMs;
    class Decoder extends AUDIO.AudioDecoder {
      decode = () => decodedAtMs.push(performance.now());
    }
    Object.assign(globalThis, { ...AUDIO, WebSocket: Socket, EncodedAudioChunk: Object, AudioDecoder: Decoder });
    Socket.opened = [];
    simulateTime(t);
    t.mock.method(Math, "random", () => 0.999); // Every random wait is at its longest.
    const url = SERVERS.map((server) => `http://${server}`);
    this.client = new kind({ url, token: "t", transport: "websocket", onState: (state) => this.states.push(state) });
    t.after(() => this.client.close());
  }

  async run(ms: number): Promise<void> {
    for (let passedMs = 0; passedMs < ms; passedMs += STEP_MS) {
      await pass(this.t, STEP_MS);
      this.sessions.push(...Socket.opened.slice(this.sessions.length).map((socket) => new Session(socket)));
      for (const session of this.sessions) if (!this.silent.has(session.server)) session.step(this.isSpeaking);
    }
  }

  kill(server: string): void {
    this.silent.add(server);
    for (const session of this.sessions) if (session.server === server) session.socket.onclose?.();
  }

  /** The longest wait for a frame from the last before the fault, until the client has had time for a new standby. */
  async assertGapUnder(limitMs: number, fault: () => void): Promise<void> {
    const from = this.#decodedAtMs.length - 1;
    fault();
    await this.run(5000);
    const timesMs = [...this.#decodedAtMs.slice(from), performance.now()];
    const gapMs = Math.max(...timesMs.slice(1).map((timeMs, i) => timeMs - (timesMs[i] ?? 0)));
    assert.ok(gapMs < limitMs, `the gap was ${gapMs} ms`);
  }
}

test("a listener plays on when its server is killed, and again when the next one is", async (t) => {
  const show = await Show.start(t, Listener);

  await show.assertGapUnder(PROMISED_GAP_MS, () => show.kill("one"));
  await show.assertGapUnder(PROMISED_GAP_MS, () => show.kill("two"));

  assert.deepEqual([show.states, show.client.status?.server], [["connected"], "three"]);
});

for (const kind of [Listener, Monitor]) {
  const name = kind.name.toLowerCase();

  test(`a ${name} plays on when its server falls silent`, async (t) => {
    const show = await Show.start(t, kind);

    await show.assertGapUnder(PROMISED_GAP_MS, () => show.silent.add("one"));

    assert.deepEqual(show.states, ["connected"]);
  });

  test(`a ${name} hears again within a second of a change of network`, async (t) => {
    const show = await Show.start(t, kind);

    await show.assertGapUnder(NEW_NETWORK_GAP_MS, () => {
      for (const session of show.sessions) session.isLost = true;
    });

    assert.equal(show.client.state, "connected");
  });
}

test("a listener whose clock is set forward learns the server's anew at once", async (t) => {
  const show = await Show.start(t, Listener);

  await show.assertGapUnder(PROMISED_GAP_MS, () => t.mock.method(Date, "now", () => performance.now() + 100));
});

test("a pause in speech moves no listener", async (t) => {
  const show = await Show.start(t, Listener);
  show.isSpeaking = false;

  await show.run(3000);

  assert.deepEqual([show.states, show.client.status?.server, show.sessions.length], [["connected"], "one", 2]);
});

test("a listener whose servers are all frozen has no status within 2.5 s", async (t) => {
  const show = await Show.start(t, Listener);
  for (const server of SERVERS) show.silent.add(server);

  await show.run(2500);

  assert.deepEqual([show.client.state, show.client.status], ["reconnecting", undefined]);
});
