import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import { type Cluster, eventually, sleep } from "./support/cluster.js";
import { Studio } from "./support/studio.js";
import { timed, timedTest } from "./support/timed.js";
import { Visitor } from "./support/visitor.js";

const NODE = "cell-1-1";

let studio: Studio;
let cluster: Cluster;

before(async () => {
  studio = await Studio.open(2);
  cluster = studio.cluster;
});

after(() => studio.close());

async function visit(t: TestContext, token: string, name?: string): Promise<Visitor> {
  return Visitor.open(t, studio.browser, `${await cluster.url(NODE)}/#token=${token}`, name);
}

async function floorOf(room: string): Promise<{ speaker: string; grant: number }> {
  return JSON.parse(await cluster.run("room", "show", room, "--json")).floor;
}

test("a removed visitor cannot take the floor: not at once, after a reload, or under another name", async (t) => {
  const room = await studio.room();
  const held = await floorOf(room);
  const troll = await visit(t, await cluster.token(room, "guest", "speaker"), "Troll");
  await troll.press("Listen");
  await troll.sees(/Troll #/);
  await cluster.run("room", "remove", room, await troll.page.locator("#identity").innerText());
  await troll.sees(/You were removed/);
  assert.doesNotMatch(await troll.text(), /Press Listen/);

  const rename = () => troll.page.getByLabel("Your name").fill("Angel");
  for (const ruse of [async () => {}, () => troll.page.reload(), rename]) {
    await ruse();
    await troll.press("Take the floor");
    await troll.sees(/You were removed/, 5000);
    assert.deepEqual(await floorOf(room), held);
  }
});

test("a token from before its removal neither takes nor frees somebody else's floor", async () => {
  const room = await studio.room();
  const held = await floorOf(room);
  const headers = { Authorization: `Bearer ${await cluster.token(room, "troll", "speaker")}` };
  const post = async (query: string) =>
    (await fetch(`${await cluster.url(NODE)}/demo/floor?${query}`, { method: "POST", headers })).text();
  await cluster.run("room", "remove", room, "troll");

  assert.match(await post("turn=1"), /^removed/);
  await post(`release=${held.grant}`);
  assert.deepEqual(await floorOf(room), held);
});

for (const role of ["listener", "speaker"]) {
  test(`a ${role}'s link does not make an ended room again`, async (t) => {
    const room = await studio.room();
    const fan = await visit(t, await cluster.token(room, "guest", role));
    await cluster.run("room", "end", room);
    await fan.press("Listen");
    await fan.sees(/The room has ended/, 5000);
    assert.doesNotMatch(await fan.text(), /Listen|Take the floor/);
    await assert.rejects(floorOf(room), /there is no room/);
  });
}

timedTest("a speaker whose link has expired meanwhile still frees the floor by leaving it", async (t) => {
  const room = await studio.room();
  const refusedAtMs = Date.now() + 6000;
  const zoe = await timed(async () => {
    const visitor = await visit(t, await cluster.tokenUntil(refusedAtMs, room, "guest", "speaker"));
    await visitor.press("Take the floor");
    await visitor.sees(/You are on air/);
    return visitor;
  });
  await sleep(refusedAtMs + 100 - Date.now());
  await zoe.press("Leave the floor");
  await eventually("a free floor", async () => (await floorOf(room)).speaker === "");
});

test("Listen plays while the registry has no majority", async (t) => {
  const room = await studio.room();
  await studio.cast(t, room, "ana", "cell-2-1");
  const fan = await visit(t, await cluster.token(room, "guest"));
  await Promise.all(["core-2", "core-3"].map((node) => studio.kill(t, node)));
  await fan.press("Listen");
  await fan.hearsSpeech();
});

test("a name outlives a reload, and one that the relay would refuse gets plain advice", async (t) => {
  const zoe = await visit(t, await cluster.token(await studio.room(), "guest"), "Zoë");
  const name = zoe.page.getByLabel("Your name");
  await zoe.press("Listen");
  await zoe.sees(/Zoë #/);
  await zoe.page.reload();
  assert.equal(await name.inputValue(), "Zoë");

  // Each of these letters is two in the form that the relay keeps.
  await name.fill("\u0958".repeat(30));
  await zoe.press("Listen");
  await zoe.sees(/name is too long. Shorten it/);
  await name.fill("Zo\ufffd");
  await zoe.press("Listen");
  await zoe.sees(/character that cannot be shown/);
});

test("the news that no server answers goes when one does", async (t) => {
  const fan = await visit(t, await cluster.token(await studio.room(), "guest"));
  await fan.page.route(/v1\/servers/, (route) => route.abort());
  await fan.press("Listen");
  await fan.sees(/No server answers/);

  await fan.page.unrouteAll();

  await eventually("the news to go", async () => !(await fan.text()).includes("No server answers"));
});

test("up prints a new link when given the cluster's own port and size, and refuses others", async () => {
  const port = await cluster.port("core-1");
  assert.match(await cluster.run("up", `--port=${port}`, "--voice-servers=2"), /room page/);
  await assert.rejects(cluster.run("up", `--port=${port + 1}`), /--port differs/);
});
