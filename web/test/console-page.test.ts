import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import type { Cluster as Told } from "../console/api.js";
import { type Cluster, eventually } from "./support/cluster.js";
import { Ear } from "./support/ear.js";
import { diagnosis, onScreen, openConsole, press } from "./support/operator.js";
import { Studio } from "./support/studio.js";

const VOICE = ["cell-1-1", "cell-1-2", "cell-2-1", "cell-2-2"];

let studio: Studio;
let cluster: Cluster;
let admin: string;

before(async () => {
  studio = await Studio.open(2);
  cluster = studio.cluster;
  admin = await cluster.run("token", "--role", "admin");
});

after(() => studio.close());

async function consoleWith(t: TestContext, ...rooms: string[]): Promise<Page> {
  const page = await openConsole(t, studio, admin);
  page.setDefaultTimeout(15_000);
  for (const room of rooms) {
    await page.request.post(`${page.url()}v1/rooms`, { headers: { Authorization: `Bearer ${admin}` }, data: { room } });
  }
  await page.locator("main").waitFor();
  return page;
}

async function finds(page: Page, search: string, ...names: string[]): Promise<void> {
  await page.getByLabel("Search rooms").fill(search);
  const shown = () => page.locator("#rooms td:first-child").allInnerTexts();
  await eventually(`${names} for ${search}`, async () => String(await shown()) === String(names), 5000);
}

/** From now on the page is told the result, which the test may change, in place of the cluster's true state. */
async function pretend(page: Page): Promise<Told> {
  const json: Told = JSON.parse(await cluster.run("cluster", "status", "--json"));
  for (const each of [...json.cells, ...json.nodes]) each.health = "up";
  await page.route("**/v1/cluster", (route) => route.fulfill({ json }));
  return json;
}

test("a search ignores case and accents, and names that differ by a space look different", async (t) => {
  const page = await consoleWith(t, "İstanbul", "ΚΟΣΜΟΣ", "Café", "x b", "x  b");
  await finds(page, "istanbul", "İstanbul");
  await finds(page, "ΚΟΣ", "ΚΟΣΜΟΣ");
  await finds(page, "cafe", "Café");
  await finds(page, "x", "x␣␣b", "x b");
});

test("nothing needs a sideways scroll, with a name of 128 letters or on a phone", async (t) => {
  const name = "W".repeat(128);
  const page = await consoleWith(t, name);
  await finds(page, "WW", name);
  for (const width of [1366, 1000, 360]) {
    await page.setViewportSize({ width, height: 700 });
    const scrolls = (all: Element[]) => all.filter((each) => each.scrollWidth > each.clientWidth).length;
    assert.equal(await page.locator("html, section").evaluateAll(scrolls), 0, `at ${width} pixels`);
  }
});

test("servers that are joining or have left are shown as such, and are no trouble", async (t) => {
  const page = await consoleWith(t);
  const told = await pretend(page);
  const voice = told.nodes.find(({ name }) => name === VOICE[0]);
  assert.ok(voice);
  const [coming, going] = [`joined-${"a".repeat(24)}`, `joined-${"b".repeat(24)}`];
  told.nodes.push(
    { ...voice, name: coming, roles: ["voice"], health: "down", drain_by_ms: 1 },
    { ...voice, name: going, roles: ["voice"], health: "down", drain_by_ms: Date.now() + 3_600_000 },
  );
  await page.getByRole("row").filter({ hasText: coming }).getByText("joining", { exact: true }).waitFor();
  await page.getByRole("row").filter({ hasText: going }).getByText("has left").waitFor();
  assert.doesNotMatch(await page.locator("#troubles").innerText(), /joined-/);
});

test("the focus stays on a room's button when the rooms change places", async (t) => {
  const page = await consoleWith(t, "heat 2");
  await finds(page, "heat", "heat 2");
  await page.getByRole("button", { name: "End heat 2" }).focus();
  await cluster.run("room", "create", "heat 1");
  await page.locator("#rooms").getByText("heat 1").waitFor();
  assert.equal(await page.evaluate(() => document.activeElement?.ariaLabel), "End heat 2");
});

test("a diagnosis of a name that no path can carry is refused in plain words", async (t) => {
  const page = await consoleWith(t, "quiz");
  await page.getByLabel("Room", { exact: true }).fill("quiz");
  for (const participant of [".", "..", " "]) {
    await page.getByLabel("Participant").fill(participant);
    await press(page, "Check");
    await page.locator("#undiagnosed").getByText("Check both names").waitFor();
  }
});

test("a diagnosis dates a removal in local time", async (t) => {
  const page = await consoleWith(t, "pub");
  await cluster.run("room", "remove", "pub", "troll");
  assert.doesNotMatch(await diagnosis(page, "pub", "troll", /Removed at \d/), /\dZ/);
});

test("no dialog stays over the login form when the token expires", async (t) => {
  const page = await consoleWith(t);
  await press(page, "New room");
  await page.route("**/v1/cluster", (route) => route.fulfill({ status: 401, json: { message: "expired" } }));
  await page.locator("#refused").getByText("expired").waitFor();
  assert.equal(await page.locator("dialog[open]").count(), 0);
});

test("a console that is out of date links to no member that was down", async (t) => {
  const page = await consoleWith(t);
  for (const node of (await pretend(page)).nodes) if (node.name === "core-1") node.health = "down";
  await onScreen(page, "#troubles", "Down: core-1");
  await page.route("**/v1/cluster", (route) => route.abort());
  await onScreen(page, "#stale", "Out of date");
  assert.deepEqual(await page.getByRole("link").allInnerTexts(), ["core-3"]);
});

test("a canary is deaf only once it has had time to join a directory that is back", async (t) => {
  const page = await consoleWith(t);
  const [cell = assert.fail("no cell")] = (await pretend(page)).cells;
  const silence = page.locator("#troubles").getByText("No answer from the directory");
  cell.health = "down";
  await silence.waitFor();
  Object.assign(cell, { health: "up", canary: "deaf" });
  await silence.waitFor({ state: "hidden" });

  assert.doesNotMatch(await page.locator("#troubles").innerText(), /deaf/);
  await onScreen(page, "#troubles", "the canary is deaf");
});

test("a hand-off that is held up is not taken for somebody else's, and its failure goes when it ends", async (t) => {
  const room = await studio.room();
  await studio.cast(t, room, "ana", "cell-1-1");
  const page = await consoleWith(t);
  await finds(page, room, room);
  await page.locator("#rooms").getByText("on air").waitFor();
  const signal = (name: NodeJS.Signals) => Promise.all(VOICE.map((node) => cluster.signal(node, name)));
  t.after(() => signal("SIGCONT"));
  await press(page, `Pass the floor of ${room}`);
  await page.getByLabel("Speaker").fill("ben");
  await signal("SIGSTOP");
  await press(page, "Pass the floor");
  await page.locator("#floor .problem").waitFor();

  await press(page, "Pass the floor");
  await page.keyboard.press("Escape");
  await page.locator("#failed").waitFor();
  assert.doesNotMatch(await page.locator("#failed").innerText(), /changed meanwhile/);
  await signal("SIGCONT");

  await page.locator("#failed").waitFor({ state: "hidden" });
});

test("a recording in trouble is in the banner and the table, behind ten newer ones", async (t) => {
  const page = await consoleWith(t);
  const running = { state: "recording", started_at_ms: 1, file: { audio: "" }, awaited: [], trouble: "" };
  const newer = Array.from({ length: 11 }, (_, i) => ({ ...running, id: 20 - i, room: `heat ${i}` }));
  const recordings = [...newer, { ...running, id: 1, room: "gala", trouble: "the store is full" }];
  await page.route("**/v1/recordings?*", (route) => route.fulfill({ json: { recordings } }));

  await onScreen(page, "#troubles", "Trouble with the recording of gala");
  await page.locator("#recordings").getByText("the store is full").waitFor();
  await page.getByLabel("Search rooms").fill("heat 10");
  await page.locator("#recordings").getByText("heat 10").waitFor();
});

test("a stage's dialog shows a muted voice as muted, and says when it gets no answer", async (t) => {
  const room = await studio.room();
  await studio.cast(t, room, "ana", "cell-1-1");
  await cluster.run("stage", room, "ana", "ben", "--mute", "ana");
  const page = await consoleWith(t);
  await finds(page, room, room);
  await press(page, `Set the stage of ${room}`);

  await page.locator("#stage table").getByText("muted").waitFor();
  assert.doesNotMatch(await page.locator("main").innerText(), /@stage/);
  await page.route("**/speakers", (route) => route.abort());
  await page.locator("#stage table").getByText("does not answer").waitFor();
});

test("a drain that began while the dialog was open keeps its deadline", async (t) => {
  const page = await consoleWith(t);
  const [cell = assert.fail("no cell")] = (await pretend(page)).cells;
  await page.route("**/drain", (route) => route.abort());
  await press(page, `Drain ${cell.name}`);
  cell.drain_by_ms = Date.now() + 3_600_000;

  await press(page, "Start the drain");

  await page.locator("#drain .problem").getByText("is already drain").waitFor();
});

test("the banner names a lost voice, though the rest of its stage is on air", async (t) => {
  const room = await studio.room();
  await studio.cast(t, room, "ana", "cell-1-1");
  const ben = await studio.cast(t, room, "ben", "cell-1-1");
  await cluster.run("stage", room, "ana", "ben", "cy", "--mute", "cy");
  await (await Ear.at(t, studio, room, "cell-2-1")).hearsMore(50);
  const page = await consoleWith(t);

  ben.kill("SIGKILL");

  await onScreen(page, "#troubles", `On the stage of ${room}, but not connected: ben.`);
});

test("a diagnosis says that a listener's client does not answer", async (t) => {
  const room = await studio.room();
  await Ear.at(t, studio, room, "cell-2-1");

  await diagnosis(await consoleWith(t), room, "ear", /\? link\s+Their client does not answer/);
});

test("the canary of a server that returns is not called deaf before it has tried to join", async (t) => {
  await studio.room();
  const shows = (state: string) => cluster.metric("cell-1-1", new RegExp(`canary\\{.*"(${state})"`)).catch(() => 0);
  await cluster.signal("cell-1-1", "SIGKILL");
  const started = cluster.run("up");
  t.after(() => started);

  await eventually("its first verdict", () => shows("quiet|hearing|deaf"), 60_000);

  assert.equal(await shows("deaf"), 0);
});
