import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Listener } from "../src/listener.js";
import { AUDIO } from "./support/silent-audio.js";
import { pass, simulateTime } from "./support/simulated-time.js";
import { Socket } from "./support/socket.js";

const NAMED = ["http://10.0.0.2:7400", "http://10.0.0.3:7400"];

/** A listener with one URL has just lost its server, which named two others in its first status only. */
async function loseServer(t: TestContext, url = "http://one"): Promise<Listener> {
  Object.assign(globalThis, { WebSocket: Socket, ...AUDIO });
  Socket.opened = [];
  simulateTime(t);
  t.mock.method(Math, "random", () => 0);
  const listener = new Listener({ url, token: "t", transport: "websocket" });
  t.after(() => listener.close());
  await pass(t, 10);
  Socket.opened[0]?.accept("one", { otherMachines: NAMED }).accept("one");
  await pass(t, 10);
  await fail(t, 1);
  return listener;
}

async function fail(t: TestContext, times: number, how = (socket: Socket) => socket.onclose?.()): Promise<void> {
  for (let i = 0; i < times; i++) {
    how(Socket.opened.at(-1) ?? assert.fail("no socket was opened"));
    await pass(t, 10);
  }
}

function redialled(): string[] {
  return Socket.opened.slice(1).map(({ url }) => new URL(url).hostname);
}

test("a listener whose only URL is gone tries it in turn with the servers that were named", async (t) => {
  const listener = await loseServer(t);
  await fail(t, 3);
  assert.deepEqual(redialled(), ["one", "10.0.0.2", "one", "10.0.0.3"]);

  Socket.opened.at(-1)?.accept("three");
  await pass(t, 10);

  assert.deepEqual([listener.state, listener.status?.server], ["connected", "three"]);
});

test("a listener whose URL answers with a refusal keeps to that URL", async (t) => {
  await loseServer(t);
  await fail(t, 2, (socket) => socket.tell({ type: "end", reason: "overloaded", retryMs: 0, elsewhere: null }));

  assert.deepEqual(redialled(), ["one", "one", "one"]);
});

test("under a path prefix, a listener whose URL is gone dials no address behind the proxy", async (t) => {
  await loseServer(t, "http://one/live");
  await fail(t, 2);

  assert.deepEqual(redialled(), ["one", "one", "one"]);
});

test("a listener that waits for a seat asks for another token only when its own has expired", async (t) => {
  Object.assign(globalThis, { WebSocket: Socket, ...AUDIO });
  Socket.opened = [];
  simulateTime(t);
  t.mock.method(Math, "random", () => 0);
  let calls = 0;
  const listener = new Listener({ url: "http://one", token: () => `t${++calls}`, transport: "websocket" });
  t.after(() => listener.close());
  const refuse = (reason: string) => (socket: Socket) => socket.tell({ type: "end", reason, retryMs: 0 });
  await pass(t, 10);

  await fail(t, 5, refuse("overloaded"));
  assert.equal(calls, 1);

  await fail(t, 1, refuse("token_expired"));
  assert.deepEqual([calls, listener.state], [2, "connecting"]);
});
