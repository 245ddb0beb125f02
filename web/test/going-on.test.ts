import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import type { ListenerOptions } from "../src/index.js";
import { eventually } from "./support/cluster.js";
import { Studio } from "./support/studio.js";
import { UdpGate } from "./support/udp-gate.js";

let studio: Studio;
let url: string[];

before(async () => {
  studio = await Studio.open(2);
  url = [await studio.cluster.url("cell-1-1"), await studio.cluster.url("cell-1-2")];
});

after(() => studio.close());

function tokenFor(room: string): Promise<string> {
  return studio.cluster.token(room, "fan", "listener");
}

/** Returns the listener's resumption. */
async function join(page: Page, options: Omit<ListenerOptions, "url">): Promise<string> {
  await page.evaluate((given) => probe.listen(given), { url, ...options });
  return eventually("a resumption", () => page.evaluate(() => probe.listener?.resumption()));
}

function reaches(page: Page, state: string): Promise<unknown> {
  return eventually(state, () => page.evaluate((wanted) => probe.states.at(-1) === wanted, state));
}

for (const transport of ["webrtc", "websocket"] as const) {
  test(`by ${transport}, a restored listener hears its room and replaces the one that was saved`, async (t) => {
    const room = await studio.room();
    await studio.cast(t, room, "ana", "cell-1-1");
    const [first, second] = [await studio.page(t), await studio.page(t)];
    const token = await tokenFor(room);

    await join(second, { token, transport, restoring: await join(first, { token, transport }) });

    await studio.hears(second, "ana");
    await reaches(first, "ended: replaced");
  });

  test(`by ${transport}, a listener that is replaced while it moves leaves the seat to the newer device`, async (t) => {
    const token = await tokenFor(await studio.room("--cells=cell-1"));
    const [older, newer] = [await studio.page(t), await studio.page(t)];
    await join(older, { token, transport });

    await older.evaluate(() => {
      Math.random = () => 10; // It waits with its move until its connection has ended.
      Reflect.get(probe.listener ?? {}, "link").move();
    });
    await join(newer, { token, transport });

    await reaches(older, "ended: replaced");
    await reaches(newer, "connected");
  });

  test(`by ${transport}, a listener changes to an older room, and again once that has ended`, async (t) => {
    const older = await studio.room();
    await studio.cluster.run("floor", "grant", older, "ben");
    const newer = await studio.room();
    await studio.cast(t, older, "ben", "cell-1-1");
    await studio.cast(t, newer, "ana", "cell-1-2");
    const page = await studio.page(t);
    await join(page, { token: await tokenFor(newer), transport });
    await studio.hears(page, "ana");

    await page.evaluate((token) => probe.changeRoom(token), await tokenFor(older));
    await studio.hears(page, "ben");
    await studio.cluster.run("room", "end", older);
    await reaches(page, "ended: room_ended");
    await page.evaluate((token) => probe.changeRoom(token), await tokenFor(newer));
    await studio.hears(page, "ana");

    const ends = await page.evaluate(() => probe.states.filter((state) => state.startsWith("ended")));
    assert.deepEqual(ends, ["ended: undefined", "ended: room_ended"]);
  });
}

test("a listener whose saved room has been made anew joins the new one with its token", async (t) => {
  const room = await studio.room();
  const token = await tokenFor(room);
  const restoring = await join(await studio.page(t), { token });
  await studio.cluster.run("room", "end", room);
  await studio.cluster.run("room", "create", room);

  const page = await studio.page(t);
  await join(page, { token, restoring });
  await reaches(page, "connected");
});

test("a restored listener whose UDP was blocked begins by WebSocket", async (t) => {
  const token = await tokenFor(await studio.room());
  const page = await studio.page(t);
  (await UdpGate.before(t, page)).blocks = () => true;
  const restoring = await join(page, { token });

  const first = await page.evaluate(
    (given) => {
      probe.listen(given);
      return probe.listener?.transport;
    },
    { url, token, restoring },
  );
  assert.equal(first, "websocket");
});

test("only the last of several quick changes of room counts, and none after close", async (t) => {
  const rooms = [await studio.room(), await studio.room(), await studio.room()];
  const tokens = await Promise.all(rooms.map(tokenFor));
  const page = await studio.page(t);
  await join(page, { token: await tokenFor(await studio.room()) });

  for (const token of tokens) await page.evaluate((each) => probe.changeRoom(each), token);
  assert.equal(await eventually("a status", () => page.evaluate(() => probe.listener?.status?.room)), rooms[2]);

  await page.evaluate(() => probe.listener?.close());
  await page.evaluate((token) => probe.changeRoom(token), tokens[0] ?? "");
  assert.equal(await page.evaluate(() => probe.listener?.state), "ended");
});

test("a restored listener that is saved again before it has got in keeps what it was given", async (t) => {
  const token = await tokenFor(await studio.room());
  const page = await studio.page(t);
  const restoring = await join(page, { token });

  const saved = await page.evaluate(
    (given) => {
      probe.listen(given);
      const before = probe.listener?.resumption();
      probe.changeRoom(given.token);
      return [before, probe.listener?.resumption()];
    },
    { url, token, restoring },
  );
  assert.deepEqual(saved, [restoring, ""]);
});
