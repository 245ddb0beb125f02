import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Listener, Monitor, type Options, Speaker } from "../src/index.js";
import { AUDIO, MICROPHONE } from "./support/silent-audio.js";
import { pass, simulateTime } from "./support/simulated-time.js";
import { Socket } from "./support/socket.js";

const STEP_MS = 50;

const CLIENTS = {
  listener: (options: Options) => new Listener(options),
  monitor: (options: Options) => new Monitor(options),
  speaker: (options: Options) => new Speaker(MICROPHONE, options),
};

/**
 * A client and its servers, in simulated time. A server is "up", is "down" and closes connections, or refuses with that
 * reason. One that is not listed is silent. Each names all the others that are up, and those in `named`.
 */
class Scene {
  readonly client: Listener | Monitor | Speaker;
  named: string[] = [];
  /** More fields of each status. */
  status = {};
  readonly opensAfterMs: Record<string, number> = {};
  endedAs: string | undefined;
  /** The sockets before this one were opened on a network that is gone. */
  #firstAlive = 0;

  constructor(
    private readonly t: TestContext,
    kind: keyof typeof CLIENTS,
    options: Pick<Options, "url"> & Partial<Options>,
    readonly servers: Record<string, string | undefined>,
  ) {
    Object.assign(globalThis, { WebSocket: Socket, ...AUDIO });
    Socket.opened = [];
    simulateTime(t);
    t.mock.method(Math, "random", () => 0.5);
    const onState: Options["onState"] = (state, cause) => {
      if (state === "ended") this.endedAs = cause?.reason;
    };
    this.client = CLIENTS[kind]({ token: "t", transport: "websocket", onState, ...options });
    t.after(() => this.client.close());
  }

  changeNetwork(): void {
    this.#firstAlive = Socket.opened.length;
  }

  /** The servers that it is connected to on its present network. */
  get reached(): string[] {
    return this.#open()
      .map(serverOf)
      .filter((url) => this.servers[url] === "up");
  }

  async run(ms: number): Promise<void> {
    for (let passedMs = 0; passedMs < ms; passedMs += STEP_MS) {
      for (const socket of this.#open()) this.#answer(socket, serverOf(socket));
      await pass(this.t, STEP_MS);
    }
  }

  #open(): Socket[] {
    return Socket.opened.slice(this.#firstAlive).filter(({ closed }) => !closed);
  }

  #answer(socket: Socket, url: string): void {
    if (performance.now() - socket.madeMs < (this.opensAfterMs[url] ?? 0)) return;
    const state = this.servers[url];
    if (state === "draining") socket.onopen?.();
    const others = Object.keys(this.servers).filter((other) => other !== url && this.servers[other] === "up");
    if (state === "up") socket.accept(url, { ...this.status, otherMachines: [...others, ...this.named] });
    else if (state === "down") socket.onclose?.();
    else if (state) socket.tell({ type: "end", reason: state, retryMs: 0, elsewhere: null });
  }
}

function serverOf({ url }: Socket): string {
  return url.replace(/^ws/, "http").replace(/\/v1\/.*/, "");
}

const [ONE, TWO, THREE, FOUR] = ["http://one", "http://two", "http://three", "http://four"];

for (const kind of ["listener", "monitor", "speaker"] as const) {
  for (const reason of ["bad_token", "token_expired", "no_such_room"]) {
    test(`a ${kind} that one server refuses as ${reason} gets in at another`, async (t) => {
      const servers = { [ONE]: reason, [TWO]: "down", [THREE]: reason, [FOUR]: "up" };
      const scene = new Scene(t, kind, { url: Object.keys(servers), token: () => "t" }, servers);
      await scene.run(3000);

      assert.equal(scene.client.state, "connected");
    });

    test(`a ${kind} ends as ${reason} if no server says otherwise`, async (t) => {
      const scene = new Scene(t, kind, { url: [ONE, TWO], token: () => "t" }, { [ONE]: reason, [TWO]: "down" });
      await scene.run(10_000);

      assert.equal(scene.endedAs, reason);
    });
  }

  test(`a ${kind} that has met dead servers still waits for a new room to arrive`, async (t) => {
    const servers = { [ONE]: "down", [TWO]: "down", [THREE]: "down", [FOUR]: "no_such_room" };
    const scene = new Scene(t, kind, { url: Object.keys(servers) }, servers);
    await scene.run(1500);
    servers[FOUR] = "up";
    await scene.run(15_000);

    assert.equal(scene.client.state, "connected");
  });

  test(`a ${kind} whose only URL is unavailable turns to a server that was named`, async (t) => {
    const scene = new Scene(t, kind, { url: ONE }, { [ONE]: "up", [TWO]: "up" });
    await scene.run(1000);
    scene.servers[ONE] = "unavailable";
    await scene.run(2000);

    assert.equal(scene.client.status?.server, TWO);
  });

  test(`a ${kind} whose proxy's route stays dead tries the addresses behind the proxy in the end`, async (t) => {
    const [route, behind] = [`${ONE}/live`, "http://10.0.0.2:7400"];
    const scene = new Scene(t, kind, { url: route }, { [route]: "up", [behind]: "up" });
    await scene.run(1000);
    scene.servers[route] = "down";
    await scene.run(30_000);

    assert.equal(scene.client.status?.server, behind);
  });

  test(`a ${kind} asks again for a token that does not come`, async (t) => {
    const token = t.mock.fn(async () => "t");
    token.mock.mockImplementationOnce(() => new Promise(() => {}));
    const scene = new Scene(t, kind, { url: ONE, token }, { [ONE]: "up" });
    await scene.run(16_000);

    assert.deepEqual([scene.client.state, token.mock.callCount()], ["connected", 2]);
  });

  test(`a ${kind} takes a token that comes after it has asked again`, async (t) => {
    const token = () => new Promise<string>((resolve) => setTimeout(() => resolve("t"), 20_000));
    const scene = new Scene(t, kind, { url: ONE, token }, { [ONE]: "up" });
    await scene.run(21_000);

    assert.equal(scene.client.state, "connected");
  });
}

test("on a new network, a speaker dials no server that it has seen leave", async (t) => {
  const scene = new Scene(t, "speaker", { url: ONE }, { [ONE]: "up", [TWO]: "up", [THREE]: "up", [FOUR]: "up" });
  for (const leaving of [TWO, THREE]) {
    await scene.run(10_000);
    assert.ok(scene.reached.includes(leaving));
    scene.servers[leaving] = "draining";
    await scene.run(1000);
    scene.servers[leaving] = undefined;
  }
  await scene.run(20_000);

  scene.changeNetwork();
  await scene.run(1500);

  assert.deepEqual(new Set(scene.reached), new Set([ONE, FOUR]));
});

test("on a new network, a monitor behind a proxy dials its own URL again", async (t) => {
  const route = `${ONE}/live`;
  const scene = new Scene(t, "monitor", { url: route }, { [route]: "up" });
  scene.named = ["http://10.0.0.2:7400", "http://10.0.0.3:7400"];
  await scene.run(1000);

  scene.changeNetwork();
  await scene.run(3000);

  assert.deepEqual(scene.reached, [route]);
});

test("a monitor whose server falls silent does not wait for it a second time", async (t) => {
  const scene = new Scene(t, "monitor", { url: ONE }, { [ONE]: "up", [TWO]: "up" });
  await scene.run(1000);

  scene.servers[ONE] = undefined;
  await scene.run(3000);

  assert.deepEqual(scene.reached, [TWO]);
});

test("a listener with no standby does not wait long for a frozen server that it dials again", async (t) => {
  const scene = new Scene(t, "listener", { url: ONE }, { [ONE]: "up", [TWO]: "up" });
  await scene.run(1000);

  scene.servers[ONE] = undefined;
  await scene.run(2000);

  assert.deepEqual([scene.reached, scene.client.status?.server], [[TWO], TWO]);
});

for (const afterMs of [1000, 3000, 6000, 9000, 14_000]) {
  test(`a monitor that has looked for a second machine for ${afterMs} ms is soon back on a new network`, async (t) => {
    const scene = new Scene(t, "monitor", { url: ONE }, { [ONE]: "up" });
    scene.named = [TWO, THREE, FOUR];
    scene.status = { participant: "ben", stage: [{ participant: "ben" }] };
    await scene.run(afterMs);

    scene.changeNetwork();
    await scene.run(1600);

    assert.deepEqual(scene.reached, [ONE]);
  });
}

test("on a slow network, a listener keeps to the server that it dialled first", async (t) => {
  const scene = new Scene(t, "listener", { url: [ONE, TWO] }, {});
  await scene.run(2000);

  scene.servers[ONE] = "up";
  await scene.run(1000);

  assert.deepEqual(
    Socket.opened.map((socket) => [serverOf(socket), socket.closed, socket.said.includes("t")]),
    [
      [ONE, false, true],
      [TWO, true, false],
    ],
  );
});

test("a quick server that refuses does not keep a listener from a slow one", async (t) => {
  const scene = new Scene(t, "listener", { url: [ONE, TWO] }, { [ONE]: "draining", [TWO]: "up" });
  scene.opensAfterMs[TWO] = 1300;

  await scene.run(4000);

  assert.equal(scene.client.status?.server, TWO);
});

test("a listener whose only URL is dead changes rooms at the server that it has turned to", async (t) => {
  const scene = new Scene(t, "listener", { url: ONE }, { [ONE]: "up", [TWO]: "up" });
  await scene.run(1000);
  scene.servers[ONE] = undefined;
  await scene.run(30_000);
  assert.ok(scene.client instanceof Listener);

  for (const token of ["second", "third"]) {
    scene.client.changeRoom(token, {});
    await scene.run(300);
    assert.equal(scene.client.status?.server, TWO);
  }

  scene.servers[TWO] = "room_ended";
  await scene.run(300);
  scene.servers[TWO] = "up";
  for (const token of ["fourth", "fifth"]) scene.client.changeRoom(token, {});
  await scene.run(300);
  assert.equal(scene.client.status?.server, TWO);
});

test("and goes back to that URL if the server is lost just then", async (t) => {
  const scene = new Scene(t, "listener", { url: ONE }, { [ONE]: "up", [TWO]: "up" });
  await scene.run(1000);
  scene.servers[ONE] = "down";
  await scene.run(5000);
  Object.assign(scene.servers, { [ONE]: "up", [TWO]: "down" });
  assert.ok(scene.client instanceof Listener);

  scene.client.changeRoom("second", {});
  await scene.run(2000);

  assert.equal(scene.client.status?.server, ONE);
});
