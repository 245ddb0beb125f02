import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Monitor } from "../src/index.js";
import { AUDIO } from "./support/silent-audio.js";
import { pass, simulateTime } from "./support/simulated-time.js";
import { Socket } from "./support/socket.js";

const ON_STAGE = { participant: "ben", stage: [{ participant: "ben" }] };

/** A voice's monitor with a socket to each of two servers, in simulated time. */
async function hear(t: TestContext): Promise<Monitor> {
  Object.assign(globalThis, { WebSocket: Socket, ...AUDIO });
  Socket.opened = [];
  simulateTime(t);
  const monitor = new Monitor({ url: ["http://one", "http://two"], token: "t" });
  t.after(() => monitor.close());
  for (const [index, server] of ["one", "two"].entries()) {
    await pass(t, 50);
    Socket.opened[index]?.accept(server, ON_STAGE);
  }
  await pass(t, 50);
  assert.equal(monitor.status?.standby, true);
  return monitor;
}

test("a monitor has a second socket only while its participant is on the stage", async (t) => {
  await hear(t);

  Socket.opened[0]?.accept("one");

  assert.deepEqual(
    Socket.opened.map(({ closed }) => closed),
    [false, true],
  );
});

test("a monitor dials again within a second of a change of network", async (t) => {
  await hear(t);

  await pass(t, 1000);

  assert.equal(Socket.opened.length, 3);
});

test("a monitor leaves both servers when one says that the room has ended", async (t) => {
  const monitor = await hear(t);

  Socket.opened[1]?.tell({ type: "end", reason: "room_ended", retryMs: 0 });
  await pass(t, 50);

  assert.equal(monitor.state, "ended");
  assert.ok(Socket.opened.every(({ closed }) => closed));
});

test("a monitor notices a change of network in a pause of the other voices", async (t) => {
  await hear(t);
  for (let pausedMs = 0; pausedMs < 1500; pausedMs += 50) {
    for (const socket of Socket.opened) {
      // A server that has no audio for it speaks only when it is asked to.
      if (socket.said.at(-1) === "!now") socket.accept(new URL(socket.url).host, ON_STAGE, false);
      else if (socket.orders().includes("!beacons")) socket.tell({ type: "beacon" });
    }
    await pass(t, 50);
  }
  assert.equal(Socket.opened.length, 2);

  await pass(t, 600);

  assert.equal(Socket.opened.length, 3);
});
