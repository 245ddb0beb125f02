import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, type TestContext, test } from "node:test";
import { type Cluster, eventually, sleep } from "./support/cluster.js";
import { Studio } from "./support/studio.js";
import { timed, timedTest } from "./support/timed.js";
import { UdpGate } from "./support/udp-gate.js";
import { Visitor } from "./support/visitor.js";

const ON_AIR = /You are on air/;
const BROKERS = ["core-1", "core-2", "core-3"];
const VOICE = ["cell-1-1", "cell-1-2", "cell-1-3", "cell-2-1", "cell-2-2", "cell-2-3"];

let studio: Studio;
let cluster: Cluster;

before(async () => {
  studio = await Studio.open();
  cluster = studio.cluster;
});

after(() => studio.close());

async function visit(t: TestContext, token: string, name?: string, node = "cell-2-3"): Promise<Visitor> {
  return Visitor.open(t, studio.browser, `${await cluster.url(node)}/#token=${token}`, name);
}

async function invitation(role = "speaker", participant = "guest"): Promise<[string, string]> {
  const room = await studio.room();
  return [await cluster.token(room, participant, role), room];
}

async function onAir(t: TestContext, token: string, name?: string): Promise<Visitor> {
  const visitor = await visit(t, token, name);
  await visitor.press("Take the floor");
  await visitor.sees(ON_AIR);
  return visitor;
}

async function pause(t: TestContext, nodes: string[]): Promise<() => Promise<unknown>> {
  const resume = () => Promise.all(nodes.map((node) => cluster.signal(node, "SIGCONT")));
  t.after(resume);
  await Promise.all(nodes.map((node) => cluster.signal(node, "SIGSTOP")));
  return resume;
}

test("a speaker who loses the floor is told, and the microphone closes", async (t) => {
  const [token, room] = await invitation();
  const zoe = await onAir(t, token, "Zoë");
  const max = await onAir(t, token, "Max");
  await zoe.sees(/“Max” has the floor now, and your microphone is off/);
  await cluster.run("floor", "revoke", room);
  await max.sees(/The floor was taken from you/);
  assert.deepEqual([await zoe.hasOpenMicrophone(), await max.hasOpenMicrophone()], [false, false]);
});

test("of two who take the floor at once, one is on air and the other's microphone closes", async (t) => {
  const [token] = await invitation();
  const both = [await visit(t, token, "Zoë"), await visit(t, token, "Max")];
  // Neither connects until both were granted the floor, so the first never sees that it had it.
  const granted = Promise.all(both.map(({ page }) => page.waitForResponse(/demo\/floor\?turn/)));
  for (const each of both) {
    await each.speaksOnlyByWebRtc();
    await each.page.route(/v1\/whip/, (route) => granted.then(() => route.continue()));
  }
  await Promise.all(both.map((each) => each.press("Take the floor")));
  await granted;

  const outcome = (each: Visitor) =>
    Promise.all([each.text().then((text) => ON_AIR.test(text)), each.hasOpenMicrophone()]);
  const settled = async () => (await Promise.all(both.map(outcome))).map(String).sort().join(" ");
  await eventually("one winner", async () => (await settled()) === "false,false true,true");
});

test("two who type the same name both listen, and pass the floor like any others", async (t) => {
  const [token] = await invitation();
  const first = await onAir(t, token, "Sam");
  const second = await visit(t, token, "Sam");
  for (const each of [first, second]) await each.press("Listen");
  await second.hearsSpeech();
  await second.press("Take the floor");
  await second.sees(ON_AIR);
  await first.sees(/“Sam” has the floor now/);
  await first.hearsSpeech();
  for (const each of [first, second]) await each.sees(/Stop listening/);
});

test("a speaker whose microphone is unplugged is off air, and gives the floor back", async (t) => {
  const [token] = await invitation();
  const [zoe, fan] = [await onAir(t, token, "Zoë"), await visit(t, token)];
  await fan.press("Listen");
  await fan.sees(/Zoë/);
  await zoe.unplugMicrophone();
  await zoe.sees(/microphone was disconnected.*Plug it in/);
  assert.doesNotMatch(await zoe.text(), ON_AIR);
  await fan.sees(/Nobody/);
});

test("an expired, cut or wrong link says what to do next", async (t) => {
  const [token, room] = await invitation();
  const [head, , signature] = token.split(".");
  const otherClaims = (await cluster.token(room, "other")).split(".")[1];
  const links: [string, boolean, RegExp][] = [
    [await cluster.tokenUntil(Date.now() - 1000, room, "late", "listener"), true, /has expired.*new link/],
    [`${head}.${otherClaims}.${signature}`, true, /not valid here.*new link/],
    [token.slice(0, -10), false, /cut short.*Copy the whole link/],
    [token.slice(0, 100), false, /cut short.*Copy the whole link/],
    ...["”", "…", "\u200b"].map((end): [string, boolean, RegExp] => [token + end, false, /damaged.*Copy the whole/]),
    [await cluster.token(room, "boss", "admin"), false, /does not allow that.*Ask/],
    ["", false, /has no token.*Open the whole link/],
  ];
  for (const [bad, needsServer, advice] of links) {
    const visitor = await visit(t, bad);
    if (needsServer) await visitor.press("Listen");
    await visitor.sees(advice, 5000);
  }
});

test("Listen passes over a paused first node", async (t) => {
  const [token, room] = await invitation("listener");
  const fan = await visit(t, token, undefined, "cell-1-1");
  await pause(t, ["cell-1-1"]);
  await fan.press("Listen");
  await fan.sees(/ana.*Connected/s, 15_000);
  assert.match(await fan.text(), new RegExp(room));
});

timedTest("a listener whose server and standby are frozen is soon shown no speaker and no connection", async (t) => {
  const [token] = await invitation("listener");
  const fan = await visit(t, token);
  await fan.press("Listen");
  await fan.sees(/ana.*Connected.*Ready/s);
  await timed(async () => {
    await pause(t, VOICE);
    await fan.sees(/No server can tell.*Reconnecting/s, 2500);
  });
  assert.doesNotMatch(await fan.text(), /ana|Ready/);
});

test("a listener whose own network starts to block UDP is told so, and no server is blamed", async (t) => {
  const [token] = await invitation("listener");
  const fan = await visit(t, token);
  const gate = await UdpGate.before(t, fan.page);
  await fan.press("Listen");
  await fan.sees(/WebRTC to/);
  gate.blocks = () => true;
  await fan.sees(/WebSocket to/);
  assert.match(await fan.text(), /Your network blocks WebRTC/);
});

test("a speaker is not on air while the brokers or all nodes are gone, and is again afterwards", async (t) => {
  const [token] = await invitation();
  const zoe = await onAir(t, token, "Zoë");
  const resumeBrokers = await pause(t, BROKERS);
  await zoe.sees(/You are not on air.*does not reach the room/s);
  const resumeVoice = await pause(t, VOICE);
  await zoe.sees(/You may be on air.*microphone is open.*Keep this page open/s);
  await Promise.all([resumeBrokers(), resumeVoice()]);
  await zoe.sees(ON_AIR, 40_000);
});

test("without the demo backend", async (t) => {
  const file = join(cluster.dir, "cluster.toml");
  await cluster.run("down");
  await writeFile(file, (await readFile(file, "utf8")).replaceAll("demo_backend = true", ""));
  await cluster.run("up");

  await t.test("a listener outlives the node that served the page, and is told", async (t) => {
    const [token, room] = await invitation("listener");
    await studio.cast(t, room, "ana", "cell-1-1");
    const fan = await visit(t, token);
    await fan.listensAt("cell-2-3");
    await studio.kill(t, "cell-2-3");
    await fan.sees(/you were moved from cell-2-3/);
    await fan.hearsSpeech();
  });

  await t.test("a second speaker on the same link does not wait with an open microphone", async (t) => {
    const [token] = await invitation("speaker", "ana");
    const [first, second] = [await onAir(t, token), await visit(t, token)];
    await second.press("Take the floor");
    await second.sees(/Another tab or device is on air as ana/);
    assert.equal(await second.hasOpenMicrophone(), false);
    assert.match(await first.text(), ON_AIR);
  });

  await t.test("a speaker who waits for the floor is told that the microphone is open", async (t) => {
    const [token, room] = await invitation("speaker", "ben");
    const ben = await visit(t, token);
    await ben.press("Take the floor");
    await ben.sees(/Your microphone is open/);
    await cluster.run("floor", "grant", room, "cleo");
    await sleep(1500);
    await cluster.run("floor", "grant", room, "ben");
    await ben.sees(ON_AIR);
  });
});
