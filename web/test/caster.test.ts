import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import type { Transport } from "../src/index.js";
import { type Cluster, eventually, sleep } from "./support/cluster.js";
import { Ear } from "./support/ear.js";
import { Studio } from "./support/studio.js";
import { TcpProxy } from "./support/tcp-proxy.js";
import { timed, timedTest } from "./support/timed.js";
import { UdpGate } from "./support/udp-gate.js";
import { Visitor } from "./support/visitor.js";

const PROMISED_GAP_MS = 500;
const ENTRANCE = "cell-1-3";

let studio: Studio;
let cluster: Cluster;

before(async () => {
  studio = await Studio.open();
  cluster = studio.cluster;
});

after(() => studio.close());

/** A caster with nothing but one URL and a token, and a listener in the other cell. */
async function show(t: TestContext, blocksUdp = false): Promise<{ page: Page; gate: UdpGate; ear: Ear }> {
  const room = await studio.room();
  const page = await studio.page(t);
  const gate = await UdpGate.before(t, page);
  gate.blocks = () => blocksUdp;
  const options = { url: await cluster.url(ENTRANCE), token: await cluster.token(room, "ana", "speaker") };
  await page.evaluate((given) => probe.speak(given), options);
  return { page, gate, ear: await Ear.at(t, studio, room, "cell-2-3") };
}

/** Waits until the caster is heard by this transport, with a second way ready, and returns the server. */
function protectedOn(page: Page, transport: Transport, lost = ""): Promise<string> {
  return eventually(`a protected caster on ${transport}`, async () => {
    const [status, by] = await page.evaluate(() => [probe.speaker?.status, probe.speaker?.transport] as const);
    return status?.onAir && status.standby && by === transport && status.server !== lost ? status.server : "";
  });
}

async function costsLittle(t: TestContext, ear: Ear, fault: () => Promise<unknown>): Promise<void> {
  const gapMs = await timed(() => ear.longestGapMs(fault));
  t.diagnostic(`the gap was ${gapMs.toFixed(0)} ms`);
  assert.ok(gapMs < PROMISED_GAP_MS, `the gap was ${gapMs} ms`);
}

for (const [network, transport] of [
  ["with UDP", "webrtc"],
  ["without UDP", "websocket"],
] as const) {
  timedTest(`${network}, a caster is heard on when its node is killed, and is protected again`, async (t) => {
    const { page, ear } = await show(t, transport === "websocket");
    const server = await protectedOn(page, transport);
    await costsLittle(t, ear, () => studio.kill(t, server).then(() => protectedOn(page, transport, server)));
  });

  timedTest(`${network}, a caster is heard on when its node is paused, and when that wakes`, async (t) => {
    const { page, ear } = await show(t, transport === "websocket");
    const server = await protectedOn(page, transport);
    t.after(() => cluster.signal(server, "SIGCONT"));
    await costsLittle(t, ear, async () => {
      await cluster.signal(server, "SIGSTOP");
      await ear.hearsMore(150);
      await protectedOn(page, transport, server);
      await cluster.signal(server, "SIGCONT");
    });
  });
}

timedTest("a caster whose UDP is dropped is heard on by WebSocket, and by WebRTC again once UDP passes", async (t) => {
  const { page, gate, ear } = await show(t);
  await protectedOn(page, "webrtc");
  await costsLittle(t, ear, async () => {
    gate.blocks = () => true;
    const isAlone = () => probe.speaker?.status?.standby === false && !probe.speaker.udpBlocked;
    await eventually("no standby, before WebRTC is given up", () => page.evaluate(isAlone));
    await eventually("the verdict", () => page.evaluate(() => probe.speaker?.udpBlocked));
    await protectedOn(page, "websocket");
    gate.blocks = () => false;
    await protectedOn(page, "webrtc");
  });
});

test("a page that is out of touch is not heard when its floor is taken and granted again", async (t) => {
  const room = await studio.room();
  const ear = await Ear.at(t, studio, room, "cell-2-3");
  const proxy = await TcpProxy.open(t, await cluster.port(ENTRANCE));
  const link = `${proxy.url}/#token=${await cluster.token(room, "guest", "speaker")}`;
  const zoe = await Visitor.open(t, studio.browser, link);
  await zoe.reachesNoOtherServer();
  await zoe.press("Take the floor");
  await zoe.sees(/You are on air.*WebRTC/s);
  const participant = await zoe.page.locator("#identity").innerText();
  // The page closes its microphone after 15 s out of touch, which slow commands can use up. It is the relay that is tested.
  await zoe.page.evaluate(() => {
    const stoppedMs = Date.now();
    Date.now = () => stoppedMs;
  });
  proxy.cut();
  await ear.hearsMore(25);

  await cluster.run("floor", "revoke", room);
  const heard = await ear.count();
  await cluster.run("floor", "grant", room, participant);
  await sleep(1500);

  assert.equal(await zoe.hasOpenMicrophone(), true);
  assert.equal(await ear.count(), heard);
});

test("a caster with one URL is heard again through another cell when its own is killed", async (t) => {
  const { page, ear } = await show(t);
  await protectedOn(page, "webrtc");

  t.after(() => cluster.run("up"));
  await Promise.all([1, 2, 3].map((i) => cluster.signal(`cell-1-${i}`, "SIGKILL")));

  await ear.hearsMore(100);
});
