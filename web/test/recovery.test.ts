import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import type { Transport } from "../src/index.js";
import { type Cluster, eventually, sleep } from "./support/cluster.js";
import { nextAnswer } from "./support/offers.js";
import { Studio } from "./support/studio.js";
import { UdpGate } from "./support/udp-gate.js";

const WEBRTC_PORT = 5;

let studio: Studio;
let cluster: Cluster;

before(async () => {
  studio = await Studio.open(2);
  cluster = studio.cluster;
});

after(() => studio.close());

async function access(room: string, nodes: string[], participant = "fan", role = "listener") {
  const url = await Promise.all(nodes.map((node) => cluster.url(node)));
  return { url, token: await cluster.token(room, participant, role) };
}

async function listen(page: Page, room: string, node: string, transport?: Transport): Promise<void> {
  await studio.listenAt(page, node, { ...(await access(room, [node])), transport });
}

function standbyIs(page: Page, wanted: boolean, limitMs?: number): Promise<unknown> {
  const shows = () => page.evaluate((ready) => probe.listener?.status?.standby === ready, wanted);
  return eventually(`standby: ${wanted}`, shows, limitMs);
}

async function gatedPage(t: TestContext): Promise<[Page, UdpGate]> {
  const page = await studio.page(t);
  return [page, await UdpGate.before(t, page)];
}

async function blockStandby(gate: UdpGate): Promise<void> {
  const standby = (await cluster.port("cell-2-2")) + WEBRTC_PORT;
  gate.blocks = (port) => port === standby;
}

test("a listener and a speaker whose network starts to block UDP turn to WebSocket", async (t) => {
  const room = await studio.room();
  await cluster.run("floor", "grant", room, "ben");
  const [page, gate] = await gatedPage(t);
  await listen(page, room, "cell-2-1");
  await page.evaluate((options) => probe.speak(options), await access(room, ["cell-1-1"], "ben", "speaker"));
  await studio.hears(page, "ben");
  const transports = () =>
    page.evaluate(() => [probe.listener, probe.speaker].map((each) => each?.status && each.transport).join());
  assert.match(await transports(), /^webrtc,/);
  // A speaker's backup may be heard first, until its main way takes over.
  await eventually("WebRTC", async () => (await transports()) === "webrtc,webrtc");

  gate.blocks = () => true;
  const blockedMs = performance.now();
  await eventually("the listener's WebSocket", async () => (await transports()).startsWith("websocket"), 40_000);
  t.diagnostic(`the listener was on WebSocket after ${Math.round(performance.now() - blockedMs)} ms`);
  await eventually("WebSockets", async () => (await transports()) === "websocket,websocket", 40_000);
  await studio.hears(page, "ben");
});

test("a listener that does not reach its standby at first gets one when it can", async (t) => {
  const [page, gate] = await gatedPage(t);
  await blockStandby(gate);
  await listen(page, await studio.room(), "cell-2-1", "webrtc");
  await standbyIs(page, false);
  // By then the browser has given that address up.
  await nextAnswer(page);
  gate.blocks = () => false;
  await standbyIs(page, true, 40_000);
});

test("a listener whose standby has forgotten it is told, and gets another", async (t) => {
  const [page, gate] = await gatedPage(t);
  await listen(page, await studio.room(), "cell-2-1", "webrtc");
  await standbyIs(page, true);
  await blockStandby(gate);
  await standbyIs(page, false, 40_000);
  gate.blocks = () => false;
  await standbyIs(page, true, 40_000);
});

test("a listener that joined a lone server gets a standby when another starts", async (t) => {
  const page = await studio.page(t);
  const room = await studio.room();
  await listen(page, room, "cell-2-1", "webrtc");
  await standbyIs(page, true);
  const alone = nextAnswer(page, (sdp) => sdp.split("a=candidate").length === 2);
  await studio.kill(t, "cell-2-2");
  await alone;
  await eventually("a lone server", () => page.evaluate(() => probe.listener?.status?.move === false));
  await cluster.run("up");
  await standbyIs(page, true);
});

test("a listener keeps its connection while its server or its standby stands still for a second in a silence", async (t) => {
  const page = await studio.page(t);
  await listen(page, await studio.room(), "cell-2-1", "webrtc");
  await standbyIs(page, true);
  const sockets: string[] = [];
  page.on("websocket", (socket) => sockets.push(socket.url()));

  for (const node of ["cell-2-1", "cell-2-2", "cell-2-1"]) {
    await sleep(2000);
    await cluster.signal(node, "SIGSTOP");
    await sleep(1000).finally(() => cluster.signal(node, "SIGCONT"));
  }
  await sleep(3000);

  assert.deepEqual(sockets, []);
  assert.equal(await page.evaluate(() => probe.listener?.state), "connected");
  assert.ok((await cluster.metric("cell-2-2", /whep_takeovers_total/)) > 0, "the standby has stood in");
});

test("what a proxy answers in the relay's place ends no speaker", async (t) => {
  const page = await studio.page(t);
  const statuses = [429, 408, 404, 200];
  await page.route(/v1\/whip/, (route) => {
    const status = statuses.shift();
    return status ? route.fulfill({ status, body: "<html>Not now</html>" }) : route.continue();
  });
  const options = {
    ...(await access(await studio.room(), ["cell-2-1"], "ana", "speaker")),
    transport: "webrtc" as const,
  };
  await page.evaluate((given) => probe.speak(given), options);
  await eventually("the air", () => page.evaluate(() => probe.speaker?.status?.onAir));
  assert.deepEqual(statuses, []);
});

test("a speaker whose node reaches no broker tries another node", async (t) => {
  const page = await studio.page(t);
  const options = await access(await studio.room(), ["cell-1-2", "cell-2-2"], "ana", "speaker");
  await page.evaluate((given) => probe.speak(given), options);
  const onAir = () => eventually("the air", () => page.evaluate(() => probe.speaker?.status?.onAir), 40_000);
  await onAir();
  const isSettled = () => probe.speaker?.status?.standby && probe.speaker.status.server === "cell-1-2";
  await eventually("a speaker with no other cause to move", () => page.evaluate(isSettled));

  const signal = (name: NodeJS.Signals) => Promise.all([1, 2, 3].map((i) => cluster.signal(`core-${i}`, name)));
  t.after(() => signal("SIGCONT"));
  const offerElsewhere = new RegExp(`^(?!${options.url[0]}/).*/v1/whip`);
  await Promise.all([page.waitForRequest(offerElsewhere), signal("SIGSTOP")]);
  await signal("SIGCONT");
  await onAir();
});
