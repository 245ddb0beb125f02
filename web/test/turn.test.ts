import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import type { Backstage } from "../page/backstage.js";
import { Turn } from "../page/turn.js";
import type { Status } from "../src/index.js";
import { AUDIO, MICROPHONE } from "./support/silent-audio.js";
import { Socket } from "./support/socket.js";

const STEP_MS = 250;

/** Zoë's turn, in simulated time. Unless it is offered WebRTC, it speaks by WebSocket. */
async function open(t: TestContext, takeFloor = async () => 0) {
  Object.assign(globalThis, { WebSocket: Socket, ...AUDIO });
  Socket.opened = [];
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const seen = { nowMs: 0, lost: "" };
  t.mock.method(Date, "now", () => seen.nowMs);
  const onLost = (why: string) => {
    seen.lost ||= why;
    turn.close();
  };
  const stream = Object.assign({ getTracks: () => [] }, MICROPHONE);
  const backstage = { takeFloor, release() {}, nameOf: String } as unknown as Backstage;
  const turn: Turn = new Turn(stream, backstage, { url: ["http://one"], token: "t" }, { onLost });
  t.after(() => turn.close());
  void turn.takeFloor();
  await settle();
  return seen;
}

async function runUntilLost(t: TestContext, seen: { nowMs: number; lost: string }, limitMs: number): Promise<void> {
  while (!seen.lost && seen.nowMs < limitMs) {
    seen.nowMs += STEP_MS;
    t.mock.timers.tick(STEP_MS);
    await settle();
  }
}

async function tell(status: Partial<Status>): Promise<void> {
  const clock = { asked: "0", heardMs: 0, sentMs: 0 };
  Socket.opened[0]?.tell({ type: "status", ...clock, participant: "Zoë", speaker: "", grant: 0, ...status });
  await settle();
}

function tellOwnGrant(grant: number): Promise<void> {
  return tell({ speaker: "Zoë", grant });
}

const CUE = { grant: 6, speaker: "Max", inMs: 3000 };

test("a turn that never gets its first status is lost after 15 s", async (t) => {
  const seen = await open(t);

  await runUntilLost(t, seen, 60_000);

  assert.match(seen.lost, /microphone is off/);
  assert.equal(seen.nowMs, 15_000 + STEP_MS);
});

test("a turn is lost if the floor has left and come back unseen", async (t) => {
  const seen = await open(t);
  await tellOwnGrant(5);
  await tellOwnGrant(5);
  assert.equal(seen.lost, "");

  await tellOwnGrant(9);

  assert.match(seen.lost, /The floor was taken from you/);
});

test("a turn is not lost if it sees the last turn's grant while it asks for its own", async (t) => {
  const seen = await open(t, () => new Promise(() => {}));
  await tellOwnGrant(5);
  await tellOwnGrant(9);

  assert.equal(seen.lost, "");
});

test("a turn's sources are bound to the next grant, and to its number once that is known", async (t) => {
  const seen = await open(t);
  const before = Socket.opened.length;
  await tellOwnGrant(5);

  await runUntilLost(t, seen, 6000);

  const grants = Socket.opened.map(({ url }) => new URL(url).searchParams.get("grant"));
  assert.deepEqual([...new Set(grants.slice(0, before))], ["next"]);
  assert.deepEqual([...new Set(grants.slice(before))], ["5"]);
});

for (const seesHandOff of [true, false]) {
  test(`a turn goes on when a cue is called off, ${seesHandOff ? "with" : "without"} a status of the hand-off`, async (t) => {
    const seen = await open(t);
    await tellOwnGrant(5);
    await tell({ onAir: true, handOff: CUE });

    if (seesHandOff) await tell({ handOff: { grant: 7, speaker: "Zoë" } });
    await tellOwnGrant(7);

    assert.deepEqual([seen.lost, Socket.opened[0]?.orders().at(-1)], ["", "!grant 7"]);
  });
}

test("a turn that loses touch in a cue does not go on when the floor comes back later", async (t) => {
  const seen = await open(t);
  await tellOwnGrant(5);
  await tell({ onAir: true, handOff: CUE });
  seen.nowMs += 10_000;

  await tell({ handOff: { grant: 7, speaker: "Zoë" } });
  await tellOwnGrant(7);

  assert.match(seen.lost, /The floor was taken from you/);
  assert.ok(!Socket.opened[0]?.orders().includes("!grant 7"));
});

test("a turn that is revoked in a cue does not name the cued speaker", async (t) => {
  const seen = await open(t);
  await tellOwnGrant(5);
  await tell({ onAir: true, handOff: CUE });

  await tell({ onAir: false, handOff: CUE });
  await tell({ handOff: { grant: 7, speaker: "" } });

  assert.match(seen.lost, /The floor was taken from you/);
});
