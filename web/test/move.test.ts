import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Listener } from "../src/listener.js";
import { AUDIO } from "./support/silent-audio.js";
import { pass, simulateTime } from "./support/simulated-time.js";
import { Socket } from "./support/socket.js";

const FRAME_MS = 20;
const STEP_MS = 10;

interface Cell {
  /** From a frame's capture until its server has it. */
  lagMs: number;
  bundle?: number;
  /** What its broker adds to each sequence. */
  base?: number;
}

/** A server sends each frame that it gets after the listener has joined. A frame's one byte is its sequence. */
class Server {
  #next: number;

  constructor(
    readonly socket: Socket,
    private readonly show: Show,
    readonly cell: Cell,
  ) {
    this.#next = this.#newest() + 1;
    socket.accept("server", this.#status());
  }

  /** A second reading of the listener's clock ends its earlier seat in the cell. */
  get isAnswered(): boolean {
    return this.socket.said.length > 2;
  }

  askToMove(speakerState = "connected"): void {
    this.socket.tell({ type: "status", ...this.#status(), speakerState, move: true });
  }

  send(): void {
    const newest = this.#newest();
    if (newest - this.#next + 1 < (this.cell.bundle ?? 1) && newest < this.show.last) return;
    for (; this.#next <= newest; this.#next++) {
      const message = new DataView(new ArrayBuffer(29));
      message.setBigUint64(0, this.#next < this.show.handOffAt ? 1n : 2n);
      message.setBigUint64(8, BigInt((this.cell.base ?? 0) + this.#next));
      message.setBigInt64(16, BigInt(1000 * (this.show.startMs + this.#next * FRAME_MS)));
      message.setUint32(24, 1000 * FRAME_MS);
      message.setUint8(28, this.#next);
      this.socket.onmessage?.({ data: message.buffer });
    }
  }

  #newest(): number {
    return Math.max(0, Math.min(this.show.last, this.show.spokenBy(performance.now() - this.cell.lagMs)));
  }

  #status(): object {
    const nowMs = performance.now();
    return { asked: String(nowMs), heardMs: nowMs, sentMs: nowMs, speakerState: "connected" };
  }
}

class Show {
  readonly startMs = performance.now();
  readonly servers: Server[] = [];
  readonly decoded: number[] = [];
  readonly listener: Listener;
  openPlayers = 0;
  closedPlayers = 0;
  last = 80;
  handOffAt = Infinity;

  constructor(private readonly t: TestContext) {
    const show = this;
    Object.assign(globalThis, {
      ...AUDIO,
      WebSocket: Socket,
      EncodedAudioChunk: class {
        constructor(readonly init: { data: Uint8Array }) {}
      },
      AudioDecoder: class {
        configure = () => show.openPlayers++;
        decode = ({ init }: { init: { data: Uint8Array } }) => show.decoded.push(...init.data);
        close = () => show.closedPlayers++;
      },
    });
    Socket.opened = [];
    this.listener = new Listener({ url: ["http://one", "http://two"], token: "t", transport: "websocket" });
    t.after(() => this.listener.close());
  }

  spokenBy(timeMs: number): number {
    return Math.floor((timeMs - this.startMs) / FRAME_MS);
  }

  async seatIn(cell: Cell): Promise<Server> {
    await this.run(STEP_MS);
    const socket = Socket.opened[this.servers.length] ?? assert.fail("the listener has not dialled");
    const server = new Server(socket, this, cell);
    this.servers.push(server);
    return server;
  }

  async run(ms: number): Promise<void> {
    for (let passedMs = 0; passedMs < ms; passedMs += STEP_MS) {
      await pass(this.t, STEP_MS);
      for (const server of this.servers) {
        server.socket.tell({ type: "beacon" });
        server.send();
      }
    }
  }

  assertWhole(): void {
    assert.deepEqual(
      this.decoded,
      Array.from({ length: this.last }, (_, i) => i + 1),
    );
  }
}

/** The listener's new server has just answered. */
async function move(t: TestContext, from: Cell, to: Cell, speakerState?: string) {
  simulateTime(t);
  t.mock.method(Math, "random", () => 0);
  const show = new Show(t);
  const old = await show.seatIn({ ...from });
  await show.run(500);
  old.askToMove(speakerState);
  return { show, old, next: await show.seatIn(to) };
}

const MOVES: Record<string, [Cell, Cell]> = {
  "to a cell that is one frame ahead": [{ lagMs: 40 }, { lagMs: 20 }],
  "to a cell that is 150 ms ahead": [{ lagMs: 170 }, { lagMs: 20 }],
  "to a cell that is 280 ms ahead": [{ lagMs: 300 }, { lagMs: 20 }],
  "to a cell that is 150 ms behind": [{ lagMs: 20 }, { lagMs: 170 }],
  "from a server that bundles": [{ lagMs: 20, bundle: 6 }, { lagMs: 20 }],
  "to a server that bundles": [{ lagMs: 20 }, { lagMs: 20, bundle: 6 }],
};

for (const [name, [from, to]] of Object.entries(MOVES)) {
  test(`a move ${name} costs no frame`, async (t) => {
    const { show } = await move(t, from, to);
    await show.run(1500);

    show.assertWhole();
  });
}

test("a move costs none of a speaker's last frames, which only the old server will send", async (t) => {
  const { show } = await move(t, { lagMs: 300 }, { lagMs: 20 });
  show.last = show.spokenBy(performance.now() - 20);
  await show.run(1000);

  show.assertWhole();
});

test("a move during a hand-off costs no frame", async (t) => {
  const { show } = await move(t, { lagMs: 120 }, { lagMs: 20 });
  show.handOffAt = show.spokenBy(performance.now());
  await show.run(1500);

  show.assertWhole();
});

test("a listener tells its new server of a mark that keeps all of its frames out", async (t) => {
  const { show, next } = await move(t, { lagMs: 20, base: 1e9 }, { lagMs: 20 });
  await show.run(400);
  assert.deepEqual(next.socket.orders(), [], "not while the old server's frames still come");

  await show.run(160);
  assert.deepEqual(next.socket.orders(), [`!stuck 1 ${1e9 + (show.decoded.at(-1) ?? 0)}`]);
});

test("a move keeps the player, with the audio that it holds", async (t) => {
  const { show } = await move(t, { lagMs: 20 }, { lagMs: 20 });
  await show.run(1000);

  assert.deepEqual([show.openPlayers, show.closedPlayers], [1, 0]);
});

test("a listener gives up its old seat once the frames that only that server had are too old", async (t) => {
  const { show, old, next } = await move(t, { lagMs: 20 }, { lagMs: 20 });
  await show.run(390);
  assert.deepEqual([old.socket.closed, next.isAnswered], [false, false]);

  await show.run(20);
  assert.deepEqual([old.socket.closed, next.isAnswered], [true, true]);
});

test("an old server that stalls in a move costs none of the new one's frames", async (t) => {
  const { show, old } = await move(t, { lagMs: 120 }, { lagMs: 20 });
  const first = show.spokenBy(performance.now());
  old.cell.lagMs = Infinity;
  await show.run(1500);

  assert.equal(show.decoded.filter((sequence) => sequence >= first).length, show.last - first + 1);
});

test("nothing waits for an old server that has gone", async (t) => {
  const { show, old } = await move(t, { lagMs: 170 }, { lagMs: 20 });
  await show.run(50);
  old.socket.onclose?.();
  await show.run(STEP_MS);

  assert.equal(show.decoded.at(-1), show.spokenBy(performance.now() - 20));
  assert.equal(show.listener.state, "connected");
});

test("nothing waits for an old server that is cut off from the audio", async (t) => {
  const { show, old, next } = await move(t, { lagMs: 20 }, { lagMs: 20 }, "unknown");
  await show.run(STEP_MS);

  assert.deepEqual([old.socket.closed, next.isAnswered], [true, true]);
});

test("a listener that is closed in a move leaves both servers, and plays no more", async (t) => {
  const { show, old, next } = await move(t, { lagMs: 170 }, { lagMs: 20 });
  await show.run(50);
  const played = show.decoded.length;
  show.listener.close();
  assert.deepEqual([old.socket.closed, next.socket.closed, show.closedPlayers], [true, true, show.openPlayers]);

  await show.run(500);
  assert.equal(show.decoded.length, played);
});

test("the old server's receipt does not displace the new one's", async (t) => {
  const { show, old, next } = await move(t, { lagMs: 20 }, { lagMs: 20 });
  await show.run(50);
  next.socket.tell({ type: "receipt", receipt: "new0" });
  old.socket.tell({ type: "receipt", receipt: "old" });
  next.askToMove();

  assert.equal((await show.seatIn({ lagMs: 20 })).socket.said[0], "t~new0AA");
});
