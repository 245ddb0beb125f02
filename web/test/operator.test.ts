import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import type { Page, Route } from "playwright-core";
import { type Cluster, eventually } from "./support/cluster.js";
import { diagnosis, findings, onScreen, openConsole, press } from "./support/operator.js";
import { Studio } from "./support/studio.js";

let studio: Studio;
let cluster: Cluster;
let admin: string;

before(async () => {
  studio = await Studio.open(2);
  cluster = studio.cluster;
  admin = await cluster.run("token", "--role", "admin");
});

after(() => studio.close());

/** Opens the console with only this room in its table. */
async function consoleFor(t: TestContext, room: string): Promise<Page> {
  const page = await openConsole(t, studio, admin);
  await page.getByLabel("Search rooms").fill(room);
  await page.locator("#page").getByText("1 to 1").waitFor();
  return page;
}

async function listen(t: TestContext, room: string, node: string): Promise<Page> {
  const player = await studio.page(t);
  const options = { url: await cluster.url(node), token: await cluster.token(room, "fan") };
  await studio.listenAt(player, node, { ...options, transport: "websocket" });
  await eventually("a standby", () => player.evaluate(() => probe.listener?.status?.standby));
  return player;
}

async function show(room: string): Promise<{ floor: { speaker: string } }> {
  return JSON.parse(await cluster.run("room", "show", room, "--json"));
}

test("the console counts a listener once while it goes over to its standby", async (t) => {
  const room = await studio.room();
  const player = await listen(t, room, "cell-2-2");
  const page = await consoleFor(t, room);
  await onScreen(page, "#summary", /^1 listener /);

  await studio.kill(t, "cell-2-2");
  const summaries = new Set<string>();
  await eventually("the server to be missed", async () => {
    summaries.add((await page.locator("#summary").innerText()).split(" ")[0] ?? "");
    return page.locator("#troubles").getByText("Down: cell-2-2").isVisible();
  });
  assert.ok(!summaries.has("2"));
  assert.equal(await player.evaluate(() => probe.listener?.status?.server), "cell-2-1");
});

test("the console does not blame its node for a token in curly quotes", async (t) => {
  const page = await openConsole(t, studio, `“${admin}”`);
  await onScreen(page, "#refused", "quotation marks");
});

test("a dialog that was opened for one room spares a later room of that name", async (t) => {
  const room = "semi";
  await cluster.run("room", "create", room);
  const [ending, passing] = [await consoleFor(t, room), await consoleFor(t, room)];
  await press(ending, `End ${room}`);
  await press(passing, `Pass the floor of ${room}`);
  await passing.getByLabel("Speaker").fill("ben");
  await cluster.run("room", "end", room);
  await cluster.run("room", "create", room);

  await press(ending, "Confirm");
  await onScreen(ending, "#confirm", "is now another one");
  await press(passing, "Pass the floor");
  await onScreen(passing, "#floor", "is now another one");
  assert.equal((await show(room)).floor.speaker, "");
});

test("the outcome for one room does not appear in another room's dialog", async (t) => {
  const [first, second] = [await studio.room(), await studio.room()];
  const page = await openConsole(t, studio, admin);
  const held = new Promise<Route>((resolve) => void page.route(/v1\/rooms\//, resolve));
  await press(page, `End ${first}`);
  await press(page, "Confirm");
  await page.keyboard.press("Escape");
  await press(page, `End ${second}`);

  await (await held).abort();
  await onScreen(page, "#failed", new RegExp(`End ${first}.*may or may not`));
  assert.doesNotMatch(await page.locator("#confirm").innerText(), /may or may not/);
  assert.ok(await page.getByRole("button", { name: "Confirm" }).isEnabled());
});

test("a floor that has changed can be passed once the dialog has said so", async (t) => {
  const room = await studio.room();
  const page = await consoleFor(t, room);
  await press(page, `Pass the floor of ${room}`);
  await page.getByLabel("Speaker").fill("ben");
  await cluster.run("floor", "grant", room, "cleo");
  await press(page, "Pass the floor");
  await onScreen(page, "#floor", "cleo has it now");
  assert.equal((await show(room)).floor.speaker, "cleo");

  await press(page, "Pass the floor");
  await page.locator("#rooms").getByText("ben").waitFor();
});

test("a search does not hide the warning about another room", async (t) => {
  const [loud, other] = [await studio.room(), await studio.room()];
  const token = await cluster.token(loud, "ana", "speaker");
  const ffmpeg = studio.ana.sendByWhip(await cluster.url("cell-1-1"), token, "128k");
  t.after(() => ffmpeg.kill("SIGKILL"));
  await listen(t, loud, "cell-1-1");
  await onScreen(await consoleFor(t, other), "#troubles", `sized by: ${loud}.`);
});

test("the console says why a broker's drain cannot end", async (t) => {
  const page = await openConsole(t, studio, admin);
  await press(page, "Drain core-2");
  await press(page, "Start the drain");
  await page.locator("#troubles").getByText("lane B has no other broker").waitFor();
  await press(page, "Undrain core-2");
  await press(page, "Confirm");
  await page.getByRole("button", { name: "Drain core-2", exact: true }).waitFor();
});

test("the diagnosis says that a room's only cell is drained", async (t) => {
  const room = await studio.room("--cells=cell-2");
  const page = await consoleFor(t, room);
  await press(page, "Drain cell-2");
  await page.getByLabel("even if it cuts people off").check();
  await press(page, "Start the drain");
  await diagnosis(page, room, "fan", /Nobody can join.*drained/);
  await press(page, "Undrain cell-2");
  await press(page, "Confirm");
  await page.getByRole("button", { name: "Drain cell-2", exact: true }).waitFor();
});

test("while a cell is silent, the console takes nobody there to be gone", async (t) => {
  const room = await studio.room();
  const page = await consoleFor(t, room);
  await (await listen(t, room, "cell-1-1")).evaluate(() => probe.listener?.close());
  await diagnosis(page, room, "fan", /Was seated in cell-1, and has left/);
  await listen(t, room, "cell-2-2");
  await findings(page, /Seated on cell-2/);

  await cluster.signal("cell-2-1", "SIGKILL");
  await onScreen(page, "#troubles", "No answer from the directory of cell-2");

  await t.test("in a diagnosis", async () => {
    assert.doesNotMatch(await findings(page, /may be in a cell that does not answer: cell-2/), /has left/);
  });
  await t.test("in what it says that an end costs", async () => {
    await press(page, `End ${room}`);
    await onScreen(page, "#confirm", /all its listeners.*no answer from cell-2/);
  });
});
