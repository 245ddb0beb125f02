import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import type { Room } from "../console/api.js";
import type { Cluster } from "./support/cluster.js";
import { openConsole, press } from "./support/operator.js";
import { Studio } from "./support/studio.js";

let studio: Studio;
let cluster: Cluster;
let admin: string;

before(async () => {
  studio = await Studio.open(2, "--cells=1", "--recorders=2");
  cluster = studio.cluster;
  admin = await cluster.run("token", "--role", "admin");
});

after(() => studio.close());

async function show(room: string): Promise<Room> {
  return JSON.parse(await cluster.run("room", "show", room, "--json"));
}

async function record(page: Page, method: "PUT" | "DELETE", room: string): Promise<void> {
  const headers = { Authorization: `Bearer ${admin}` };
  await page.request.fetch(`${page.url()}v1/rooms/${room}/recording`, { method, headers, failOnStatusCode: true });
}

async function roomInConsole(t: TestContext): Promise<[string, Page]> {
  return [await studio.room(), await openConsole(t, studio, admin)];
}

/** Presses a button whose write reaches the registry only after `meanwhile`, and returns the registry's status code. */
function pressLate(page: Page, button: string, meanwhile: () => Promise<unknown>): Promise<number> {
  return new Promise((resolve, reject) => {
    page
      .route("**/v1/{rooms,cells}/**", async (route) => {
        const request = route.request();
        if (request.method() === "GET") return route.continue();
        await meanwhile();
        const response = await page.request.fetch(request);
        resolve(response.status());
        await route.fulfill({ response }).catch(() => {}); // The page may have given up waiting.
      })
      .then(() => press(page, button))
      .catch(reject);
  });
}

test("a change of gain that arrives late does not undo a mute", async (t) => {
  const room = await studio.room();
  await cluster.run("stage", room, "ana", "ben");
  const page = await openConsole(t, studio, admin);
  await press(page, `Set the stage of ${room}`);
  await page.getByLabel("Gain of voice 2").fill("-6");

  const status = await pressLate(page, "Set the stage", () =>
    cluster.run("stage", room, "ana", "ben", "--mute", "ana"),
  );

  assert.deepEqual([status, (await show(room)).stage[0]?.muted], [409, true]);
});

test("a drain that arrives late does not follow an undrain", async (t) => {
  const page = await openConsole(t, studio, admin);
  await press(page, "Drain cell-1");
  await page.locator("#drain").getByRole("checkbox").check();

  const status = await pressLate(page, "Start the drain", () => cluster.run("cluster", "undrain", "--cell=cell-1"));

  const { cells } = JSON.parse(await cluster.run("cluster", "status", "--json"));
  assert.deepEqual([status, cells[0].drain_by_ms], [409, 0]);
});

test("a start that arrives late does not record a room whose recording was stopped", async (t) => {
  const [room, page] = await roomInConsole(t);
  await press(page, `Record ${room}`);

  const status = await pressLate(page, "Confirm", async () => {
    await record(page, "PUT", room);
    await record(page, "DELETE", room);
  });

  assert.deepEqual([status, (await show(room)).recording], [409, 0]);
});

test("a dialog that was left open does not record a later room of the same name", async (t) => {
  const [room, page] = await roomInConsole(t);
  await press(page, `Record ${room}`);
  await cluster.run("room", "end", room);
  await cluster.run("room", "create", room);

  await press(page, "Confirm");

  await page.locator("#confirm .problem").getByText("is now another one").waitFor();
  assert.equal((await show(room)).recording, 0);
});

test("a dialog that was left open does not stop a later recording", async (t) => {
  const [room, page] = await roomInConsole(t);
  await record(page, "PUT", room);
  await press(page, `Stop recording ${room}`);
  await record(page, "DELETE", room);
  await record(page, "PUT", room);

  await press(page, "Confirm");

  await page.locator("#confirm .problem").getByText("meanwhile").waitFor();
  assert.notEqual((await show(room)).recording, 0);
});

test("a room that existed already is not taken for the outcome of a creation that got no answer", async (t) => {
  const [room, page] = await roomInConsole(t);
  await page.route("**/v1/rooms", (route) => route.abort(), { times: 1 });
  await press(page, "New room");
  await page.locator("#create input").fill(room);
  await page.keyboard.press("Enter");

  await page.locator("#create .problem").getByText("exists already").waitFor();
});
