import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import { type Cluster, eventually } from "./support/cluster.js";
import { Ear } from "./support/ear.js";
import { diagnosis, onScreen, openConsole, press } from "./support/operator.js";
import { Studio } from "./support/studio.js";
import { timed, timedTest } from "./support/timed.js";

let studio: Studio;
let cluster: Cluster;
let admin: string;

before(async () => {
  studio = await Studio.open(2, "--cells=1", "--recorders=2");
  cluster = studio.cluster;
  admin = await cluster.run("token", "--role", "admin");
});

after(() => studio.close());

function send(page: Page, method: string, path: string, data: object): Promise<unknown> {
  const headers = { Authorization: `Bearer ${admin}`, "Idempotency-Key": crypto.randomUUID() };
  return eventually(`${method} ${path}`, async () =>
    (await page.request.fetch(`${page.url()}v1/${path}`, { method, headers, data })).ok(),
  );
}

async function consoleFor(t: TestContext, room: string): Promise<Page> {
  const page = await openConsole(t, studio, admin);
  await page.getByLabel("Search rooms").fill(room);
  await page.locator("#page").getByText("1 to 1").waitFor();
  return page;
}

timedTest("during a cue, the console names the holder and the cued speaker apart", async (t) => {
  const room = await studio.room();
  await Ear.at(t, studio, room, "cell-1-2");
  const page = await consoleFor(t, room);
  await onScreen(page, "#troubles", "ana is not connected");

  await timed(async () => {
    await send(page, "PUT", `rooms/${room}/floor`, { speaker: "bo", cue_ms: 5000 });
    await page.locator("#rooms").getByText("ana; bo is cued, but not connected").waitFor();
    assert.match(await page.locator("#troubles").innerText(), /Dead air.*ana is not connected/);
  });
});

timedTest("during a cue, a stage's dialog keeps its voices, and a muted one stays muted", async (t) => {
  const room = await studio.room();
  await studio.cast(t, room, "ana", "cell-1-1");
  await cluster.run("stage", room, "ana", "ben", "--mute", "ana");
  const page = await consoleFor(t, room);

  await timed(async () => {
    await send(page, "PUT", `rooms/${room}/floor`, { speaker: "bo", cue_ms: 5000 });
    await page.locator("#rooms").getByText("ana (muted) + ben; bo is cued").waitFor();
    await press(page, `Set the stage of ${room}`);
    await onScreen(page, "#stage", "Now it is with ana (muted) + ben, and bo is cued.");
    await page.locator("#stage table").getByText("muted").waitFor();
  });
  assert.equal(await page.getByLabel("Voice 2", { exact: true }).inputValue(), "ben");
});

test("a diagnosis names a stage's mutes, and does not look for a voice's seat", async (t) => {
  const room = await studio.room();
  await cluster.run("stage", room, "ana", "--mute", "ana");

  await diagnosis(await consoleFor(t, room), room, "ana", /all its voices are muted.*On the stage/s);
});

test("a thirteenth voice is too many", async () => {
  await assert.rejects(cluster.run("stage", await studio.room(), ..."abcdefghijklm"), /13 voices are too many/);
});

test("a proxy's page of HTML gets a plain message", async (t) => {
  const page = await consoleFor(t, await studio.room());

  await page.route("**/v1/cluster", (route) => route.fulfill({ status: 502, body: "<html>Bad Gateway</html>" }));

  await onScreen(page, "#stale", "answered 502");
});

test("recordings are searched as rooms are, and a long name wraps", async (t) => {
  const room = `İstanbul${"W".repeat(110)}`;
  const page = await openConsole(t, studio, admin);
  await send(page, "POST", "rooms", { room, record: true });

  await page.getByLabel("Search rooms").fill("istanbul");

  await page.locator("#page").getByText("1 to 1").waitFor();
  await page.locator("#recordings").getByText(room).waitFor();
  assert.ok(await page.locator("#recorded").evaluate((section) => section.scrollWidth <= section.clientWidth));
});

test("a recording whose recorders are both dead is not called recording", async (t) => {
  const room = await studio.room();
  const page = await consoleFor(t, room);
  await send(page, "PUT", `rooms/${room}/recording`, {});

  await Promise.all(["recorder-1", "recorder-2"].map((node) => cluster.signal(node, "SIGKILL")));

  await page.locator("#recordings tr", { hasText: "in trouble" }).getByText("nothing is being recorded").waitFor();
});
