import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import { type Cluster, eventually } from "./support/cluster.js";
import { diagnosis, findings, onScreen, openConsole, press } from "./support/operator.js";
import { Studio } from "./support/studio.js";
import { timed, timedTest } from "./support/timed.js";

let studio: Studio;
let cluster: Cluster;
let admin: string;

before(async () => {
  studio = await Studio.open(4); // The fourth of a cell has no other role.
  cluster = studio.cluster;
  admin = await cluster.run("token", "--role", "admin");
});

after(() => studio.close());

function logIn(t: TestContext, token = admin): Promise<Page> {
  return openConsole(t, studio, token);
}

async function listen(t: TestContext, room: string, participant: string, node: string): Promise<Page> {
  const player = await studio.page(t);
  const access = { url: await cluster.url(node), token: await cluster.token(room, participant) };
  await player.evaluate(({ url, token }) => probe.countFrames(url, token), access);
  return player;
}

function roomNames(page: Page): Promise<string[]> {
  return page.locator("#rooms td:first-child").allInnerTexts();
}

test("the console shows nothing to anybody but an admin", async (t) => {
  const page = await logIn(t, await cluster.token("final", "fan"));

  await page.getByText("needs a token with the role admin").waitFor();
  assert.equal(await page.locator("#nodes tr").count(), 0);
});

test("the console says why a listener cannot hear, shows names as text, and drains a cell", async (t) => {
  const room = "<img src=x> 決勝 50%/1";
  await cluster.run("room", "create", room);
  const page = await logIn(t);
  await page.locator("#rooms").getByText(room).waitFor();
  await diagnosis(page, room, "fan", /Nobody has the floor[\s\S]*never joined, or left/);

  await cluster.run("floor", "grant", room, "ana");
  await findings(page, /has no audio/);

  await studio.cast(t, room, "ana", "cell-1-1");
  await listen(t, room, "fan", "cell-2-1");
  assert.match(await findings(page, /^[^✗]*$/), /Seated on cell-2-/);
  await page.getByLabel("Participant").fill("somebody else");
  assert.ok(await page.locator("#findings").isHidden());
  const cell = page.locator("#cells tr", { hasText: "cell-2" });
  await cell.getByText(/^1 of/).waitFor();
  await cell.getByText("hearing").waitFor();

  await page.getByRole("button", { name: "Drain cell-2", exact: true }).click();
  await page.getByLabel("Within").fill("1");
  await page.getByRole("button", { name: "Start the drain" }).click();
  await cell.getByText("drained", { exact: true }).waitFor();
  await cell.getByText(/^0 of/).waitFor();
  await page.getByRole("button", { name: "Undrain cell-2", exact: true }).click();
  await press(page, "Confirm");
  await page.getByRole("button", { name: "Drain cell-2", exact: true }).waitFor();

  await page.getByRole("button", { name: "Log out" }).click();
  await page.reload();
  assert.ok(await page.getByLabel("Token").isVisible());
});

test("the console shows what browsers report on both transports, and one listener's own link", async (t) => {
  const room = await studio.room();
  await studio.cast(t, room, "ana", "cell-1-1");
  const url = await cluster.url("cell-1-1");
  for (const transport of ["webrtc", "websocket"] as const) {
    const options = { url, transport, token: await cluster.token(room, transport) };
    await (await studio.page(t)).evaluate((given) => probe.listen(given), options);
  }
  const page = await logIn(t);
  await page.getByLabel("Audience of").fill("no such room");
  await press(page, "Show");
  await page.locator("#no-quality").getByText("no such room").waitFor();

  await page.getByLabel("Audience of").fill(room);
  await press(page, "Show");

  await page.locator("#quality-parts").getByText("browser by webrtc").waitFor();
  await page.locator("#quality-parts").getByText("browser by websocket").waitFor();
  await page.locator("#quality-spreads tr", { hasText: /Delay[\d,]+ ms/ }).waitFor();
  for (const transport of ["webrtc", "websocket"]) {
    await diagnosis(page, room, transport, new RegExp(`link.*browser, by ${transport}.*its delay is [1-9]`));
  }
  assert.match(await cluster.run("room", "quality", room), /join_ms[\s\S]*browser +websocket/);
  await cluster.run("room", "end", room);
});

test("the console shows what a room's audio costs, and warns of an encoder that sends far too much", async (t) => {
  const room = await studio.room();
  const token = await cluster.token(room, "ana", "speaker");
  const ffmpeg = studio.ana.sendByWhip(await cluster.url("cell-1-1"), token, "128k");
  t.after(() => ffmpeg.kill("SIGKILL"));
  await listen(t, room, "fan", "cell-1-1");
  await listen(t, room, "friend", "cell-1-1");
  const page = await logIn(t);

  await onScreen(page, "#troubles", `sized by: ${room}.`);
  await eventually("twice the bitrate, for two listeners", async () => {
    const row = await page.locator("#rooms tr", { hasText: room }).innerText();
    const [bitrate = 0, out = 0] = [...row.matchAll(/(\d+) kbit/g)].map((found) => Number(found[1]));
    return bitrate > 64 && bitrate < 200 && out === 2 * bitrate ? row : undefined;
  });
  ffmpeg.kill("SIGKILL");
  await cluster.run("room", "end", room);
});

test("the console shows a dead broker's slot going to the spare", async (t) => {
  const page = await logIn(t);
  await page.locator("#slots").getByText("core-1", { exact: true }).waitFor();

  await studio.kill(t, "core-1");

  await page.locator("#slots").getByText("core-3", { exact: true }).waitFor();
  await page.locator("#nodes tr", { hasText: "core-1" }).getByText("down").waitFor();
});

test("the console creates a room, passes and frees its floor, and ends it", async (t) => {
  const page = await logIn(t);
  const row = page.locator("#rooms tr", { hasText: "semi/1" });
  const floor = async () => JSON.parse(await cluster.run("room", "show", "semi/1", "--json")).floor.speaker;
  const create = async () => {
    await press(page, "New room");
    await page.getByLabel("Name").fill("semi/1");
    await press(page, "Create");
  };
  await create();
  await row.waitFor();
  await create();
  await onScreen(page, "#create", "exists already");
  await press(page, "Cancel");

  await studio.cast(t, "semi/1", "ben", "cell-1-1");
  await row.getByText("ben").waitFor();
  await press(page, "Pass the floor of semi/1");
  await onScreen(page, "#floor", "Connected: ben");
  await page.getByLabel("Speaker").fill("ben");
  await press(page, "Pass the floor");
  await row.getByText("on air").waitFor();
  assert.equal(await floor(), "ben");

  await press(page, "Free the floor of semi/1");
  await cluster.run("floor", "grant", "semi/1", "ana");
  await press(page, "Confirm");
  await onScreen(page, "#confirm", "ana has it now");
  assert.equal(await floor(), "ana", "a colleague's change is not undone unseen");
  await press(page, "Confirm");
  await row.getByText("free", { exact: true }).waitFor();

  await press(page, "End semi/1");
  await press(page, "Confirm");
  await row.waitFor({ state: "detached" });
  await assert.rejects(floor, /there is no room/);
});

test("the console puts live rooms first among 300, finds any, and leads with dead air and a dead node", async (t) => {
  const page = await logIn(t);
  await page.evaluate(async (token) => {
    for (let i = 100; i < 400; i++) {
      const body = JSON.stringify({ room: `lobby ${i}` });
      await fetch("/v1/rooms", { method: "POST", headers: { Authorization: `Bearer ${token}` }, body });
    }
  }, admin);
  const room = await studio.room();
  const encoder = await studio.cast(t, room, "ana", "cell-1-1");
  await listen(t, room, "fan", "cell-1-1");
  await eventually("the live room to come first", async () => (await roomNames(page))[0] === room);
  await onScreen(page, "#troubles", `one machine only in ${room}`);
  const backup = await studio.cast(t, room, "ana", "cell-1-2");
  await onScreen(page, "#troubles", "Nothing is wrong");

  await page.getByLabel("Search rooms").fill("LOBBY 3");
  await eventually("a search", async () => (await roomNames(page))[0] === "lobby 300");
  await press(page, "Next");
  await eventually("its second page", async () => (await roomNames(page))[0] === "lobby 310");
  await page.getByLabel("Search rooms").fill("lobby 399");
  await eventually("one room", async () => String(await roomNames(page)) === "lobby 399");

  for (const each of [encoder, backup]) each.kill("SIGKILL");
  await studio.kill(t, "cell-2-3");
  await onScreen(page, "#troubles", `Dead air in ${room}, for 1 listener: ana is not connected`);
  await onScreen(page, "#troubles", "Down: cell-2-3");
  assert.match(await cluster.run("events", "--room", room), /speaker_connected.*speaker_lost/s);
});

test("the console shows the neighbours of a dead directory as up, and says what it cannot count", async (t) => {
  const page = await logIn(t);

  const room = await studio.room();
  await listen(t, room, "fan", "cell-1-1");

  await studio.kill(t, "cell-2-2");
  await cluster.signal("cell-2-3", "SIGKILL");

  await onScreen(page, "#troubles", "No answer from the directory of cell-2");
  await onScreen(page, "#troubles", "Down: cell-2-2, cell-2-3.");
  await onScreen(page, "#summary", "not counting cell-2");
  for (const name of ["cell-2-1", "cell-2-4"]) {
    assert.match(await page.locator("#nodes tr", { hasText: name }).innerText(), /\tup\t.*\t\? of/);
  }
  await page.locator("#rooms tr", { hasText: room }).getByText("at least 1").waitFor();
});

test("it shows each node's build, the level, and what an upgrade needs next", async (t) => {
  const page = await logIn(t);
  await onScreen(page, "#summary", "level 2");
  const json = JSON.parse(await cluster.run("cluster", "status", "--json"));
  const node = json.nodes.find(({ name }: { name: string }) => name === "cell-1-1");
  const row = page.locator("#nodes tr", { hasText: node.name });
  await row.getByText(`${node.build}, levels 1 to 2`).waitFor();

  Object.assign(node, { health: "down", fit: "too_old" });
  Object.assign(json.upgrade, { next: "replace", advice: "Too old or too new, and doing no work: cell-1-1." });
  await page.route("**/v1/cluster", (route) => route.fulfill({ json }));

  await onScreen(page, "#troubles", json.upgrade.advice);
  await row.getByText("too old").waitFor();
});

test("the console keeps the figures of a server whose neighbour is out of its directory's reach", async (t) => {
  const page = await logIn(t);
  await onScreen(page, "#troubles", "Nothing is wrong");
  const json = JSON.parse(await cluster.run("cluster", "status", "--json"));
  const part = (name: string) => [...json.cells, ...json.nodes].find((each) => each.name === name);
  for (const each of [...json.cells, ...json.nodes]) each.health = "up";
  for (const node of json.nodes) Object.assign(node.vitals, { fed: true, on_air: 0 });
  part("cell-1").health = "unknown";
  Object.assign(part("cell-1-1"), { health: "unknown", listeners: 0, drain_by_ms: 1 });
  Object.assign(part("cell-1-2"), { listeners: 0, drain_by_ms: 1 });
  part("cell-1-3").vitals.fed = false;
  await page.route("**/v1/cluster", (route) => route.fulfill({ json }));

  await onScreen(page, "#troubles", "Out of reach: cell-1-1.");
  const troubles = await page.locator("#troubles").innerText();
  assert.match(troubles, /No audio reaches cell-1-3/);
  assert.match(troubles, /cell-1-1 is draining .* progress unknown/);
  assert.match(troubles, /cell-1-2 is drained/);
  const blamesADirectory = async () => /no answer|not counting/i.test(await page.locator("body").innerText());
  await eventually("no word of a silent directory", async () => !(await blamesADirectory()));
});

test("the console says that a drain stops a node, and when it has", async (t) => {
  const page = await logIn(t);
  t.after(() => cluster.run("up"));
  await onScreen(page, "#troubles", "Nothing is wrong");

  await press(page, "Drain cell-1-4");
  await onScreen(page, "#drain", "the node stops");
  await page.getByLabel("Within").fill("1");
  await press(page, "Start the drain");

  await page.locator("#nodes tr", { hasText: "cell-1-4" }).getByText("drained and stopped").waitFor();
  assert.doesNotMatch(await page.locator("#troubles").innerText(), /Down/);
  await press(page, "Undrain cell-1-4");
  await onScreen(page, "#confirm", "does not start it");
  await press(page, "Confirm");
  await page.locator("#troubles").getByText("Down: cell-1-4").waitFor();
});

timedTest("an undrain that is confirmed after the drain's deadline says that the node has stopped", async (t) => {
  const page = await logIn(t);
  t.after(() => cluster.run("cluster", "undrain", "--node=cell-2-4").then(() => cluster.run("up")));
  await press(page, "Drain cell-2-4");
  await page.getByLabel("Within").fill("4");
  await timed(async () => {
    await press(page, "Start the drain");
    await press(page, "Undrain cell-2-4");
    await onScreen(page, "#confirm", "It takes work again");
  });
  await page.locator("#nodes").getByText("drained and stopped").waitFor();

  await press(page, "Confirm");

  await onScreen(page, "#confirm", "It has stopped");
  await press(page, "Confirm");
  await page.getByRole("button", { name: "Drain cell-2-4", exact: true }).waitFor();
});

test("the console marks its data as stale when its own node dies, and leads to another member", async (t) => {
  const page = await logIn(t);
  await onScreen(page, "#troubles", "Nothing is wrong");
  const well = page.locator("#nodes .good").first();
  const colour = () => well.evaluate((element) => getComputedStyle(element).color);
  const green = await colour();
  await page.locator("#nodes tr").last().scrollIntoViewIfNeeded();

  await studio.kill(t, "core-2");

  await onScreen(page, "#stale", /Out of date: .* What you see is from/);
  assert.notEqual(await colour(), green);
  assert.ok(await page.getByText("Nothing is wrong").isHidden());
  await page.getByRole("link", { name: "core-3" }).click();
  await page.getByLabel("Token").fill(admin);
  await press(page, "Log in");
  await onScreen(page, "#troubles", "Down: core-2");
});
