import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Link } from "../src/link.js";
import { SocketPair } from "../src/socket-pair.js";
import { pass, simulateTime } from "./support/simulated-time.js";
import { Socket } from "./support/socket.js";

function newest(): Socket {
  return Socket.opened.at(-1) ?? assert.fail("no socket was opened");
}

/** Its server has named a standby, which has not answered yet. */
async function listener(t: TestContext): Promise<{ link: Link; server: Socket; standby: Socket }> {
  Object.assign(globalThis, { WebSocket: Socket });
  Socket.opened = [];
  simulateTime(t);
  const link = new Link("websocket");
  t.after(() => link.close());
  new SocketPair(link, new URL("https://a.example/v1/listen"), "token", () => {});
  const server = newest().accept("a");
  server.tell({ type: "standby", url: "https://b.example", ticket: "first" });
  await pass(t, 10);
  return { link, server, standby: newest() };
}

test("a newer ticket is shown on the standby's socket, which stays", async (t) => {
  const { server, standby } = await listener(t);
  standby.accept("b");
  server.tell({ type: "standby", url: "https://b.example", ticket: "second" });

  assert.equal(standby.url, "wss://b.example/v1/standby?places");
  assert.equal(standby.said[0], "first");
  assert.deepEqual(standby.orders(), ["!show second"]);
  assert.equal(Socket.opened.length, 2);
});

test("a listener that is told to yield takes its seat on the standby", async (t) => {
  const { link, server, standby } = await listener(t);
  standby.accept("b");
  server.tell({ type: "yield" });
  standby.accept("b");

  assert.ok(server.closed);
  assert.deepEqual(standby.orders(), ["!take"]);
  assert.equal(link.status?.server, "b");
});

test("a listener keeps its old seat, by which it is listed, until the new server has answered", async (t) => {
  const { server, standby } = await listener(t);
  standby.accept("b");
  server.tell({ type: "yield" });
  server.tell({ type: "standby", url: "https://c.example", ticket: "stale" });
  await pass(t, 10);

  assert.deepEqual(standby.orders(), ["!take"]);
  assert.ok(!server.closed);
  assert.equal(Socket.opened.length, 2);
});

test("a listener whose standby has not answered keeps its seat when it is told to yield", async (t) => {
  const { server, standby } = await listener(t);
  server.tell({ type: "yield" });

  assert.ok(!server.closed);
  assert.deepEqual(standby.orders(), []);
});

test("a listener does not yield to a standby that its server has given up, which may be frozen", async (t) => {
  t.mock.method(Math, "random", () => 0);
  const { server, standby } = await listener(t);
  standby.accept("b");
  server.tell({ type: "standby", url: "https://c.example", ticket: "second" });
  server.tell({ type: "yield" });
  await pass(t, 10);
  server.tell({ type: "yield" });

  assert.ok(!server.closed);
  assert.deepEqual(standby.orders(), []);

  const next = newest().accept("c");
  server.tell({ type: "yield" });

  assert.deepEqual(next.orders(), ["!take"]);
});

async function behindAProxy(t: TestContext, given: string[]): Promise<Socket> {
  t.mock.method(Math, "random", () => 0);
  Object.assign(globalThis, { WebSocket: Socket });
  Socket.opened = [];
  simulateTime(t);
  const link = new Link("websocket");
  t.after(() => link.close());
  new SocketPair(link, new URL(`${given[0]}/v1/listen`), "token", () => {}, given);
  const server = newest().accept("a");
  server.tell({ type: "standby", url: "https://10.0.0.8:7400", ticket: "first" });
  await pass(t, 10);
  return server;
}

test("a listener that cannot reach the named standby finds one at its own URLs", async (t) => {
  const server = await behindAProxy(t, ["https://a.example", "https://b.example/"]);
  assert.equal(newest().url, "wss://10.0.0.8:7400/v1/standby?places");
  newest().onclose?.();
  await pass(t, 10);
  const standby = newest().accept("b");
  server.tell({ type: "yield" });

  assert.equal(standby.url, "wss://b.example/v1/standby?places");
  assert.deepEqual(standby.orders(), []);

  server.onclose?.();

  assert.deepEqual(standby.orders(), ["!take"]);
});

test("under a path prefix, a listener calls no address of the network behind the proxy", async (t) => {
  await behindAProxy(t, ["https://example.com/a", "https://example.com/b"]);
  for (let i = 0; i < 2; i++) {
    newest().onclose?.();
    await pass(t, 10);
  }

  assert.deepEqual(
    Socket.opened.map((socket) => socket.url.replace("wss://example.com", "")),
    ["/a/v1/listen", "/b/v1/standby?places", "/a/v1/standby?places", "/b/v1/standby?places"],
  );
});
