import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { after, before, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import { launch, NO_UDP } from "./support/browser.js";
import { type Cluster, eventually, sleep } from "./support/cluster.js";
import { Studio } from "./support/studio.js";
import { timed, timedTest } from "./support/timed.js";

const PROMISED_GAP_MS = 500;
const FRAME_MS = 20;

let studio: Studio;
let cluster: Cluster;

before(async () => {
  studio = await Studio.open();
  cluster = studio.cluster;
});

after(() => studio.close());

async function access(room: string, node: string, participant = "fan", role = "listener") {
  return { url: await cluster.url(node), token: await cluster.token(room, participant, role) };
}

async function stockPlayer(t: TestContext, room: string, node: string, insists = false): Promise<[Page, string]> {
  const page = await studio.page(t);
  const given = { ...(await access(room, node)), insists };
  return [page, await page.evaluate(({ url, token, insists }) => probe.playStock(url, token, insists), given)];
}

async function frameCounter(t: TestContext, room: string, node: string): Promise<Page> {
  const page = await studio.page(t);
  await page.evaluate(({ url, token }) => probe.countFrames(url, token), await access(room, node));
  await moreFrames(page, 100);
  return page;
}

async function moreFrames(page: Page, count: number) {
  const from = await page.evaluate(() => probe.frames.length);
  await eventually("frames", () => page.evaluate((least) => probe.frames.length >= least, from + count));
  return page.evaluate(() => probe.frames);
}

function longestStepMs(timesMs: number[]): number {
  const sorted = [...timesMs].sort((a, b) => a - b);
  return Math.max(...sorted.slice(1).map((timeMs, i) => timeMs - (sorted[i] ?? 0)));
}

test("ffmpeg's speech crosses two cells into a stock player, through a hand-off", async (t) => {
  const room = await studio.room();
  await studio.cast(t, room, "ana", "cell-1-1");
  await studio.cast(t, room, "ben", "cell-1-2");
  const [page, session] = await stockPlayer(t, room, "cell-2-1");
  await studio.hears(page, "ana");

  await cluster.run("floor", "grant", room, "ben");
  await studio.hears(page, "ben");
  await studio.assertNoHole(page, ["cell-2-1", "cell-2-2", "cell-2-3"]); // a busy server sends the player on

  assert.equal((await fetch(session, { method: "DELETE" })).status, 200);
  assert.equal((await fetch(session, { method: "DELETE" })).status, 404);
});

test("a listener whose callbacks throw still learns of a lost speaker and of the room's end", async (t) => {
  const room = await studio.room();
  const ffmpeg = await studio.cast(t, room, "ana", "cell-1-1");
  const page = await studio.page(t);
  const told = (what: string) => eventually(what, () => page.evaluate((last) => probe.states.at(-1) === last, what));
  await page.evaluate((options) => probe.listenClumsily(options), await access(room, "cell-2-1"));
  await told("speaker connected");

  ffmpeg.kill("SIGKILL");
  await told("speaker lost");
  await cluster.run("room", "end", room);
  await told("ended");
});

timedTest("a stock player plays on from the standby when its server is killed", async (t) => {
  const room = await studio.room();
  await studio.cast(t, room, "ana", "cell-1-1");
  const [page] = await stockPlayer(t, room, "cell-2-3", true);
  await studio.hears(page, "ana");
  await sleep(Number(process.env.KILL_AFTER_MS ?? 0));

  const from = await page.evaluate(() => probe.framesMs.length);
  const framesMs = () => page.evaluate((first) => probe.framesMs.slice(first), from - 1);
  const assertNoneCameTwice = async () => {
    const cameMs = await framesMs();
    assert.equal(cameMs.length - new Set(cameMs).size, 0, "frames that came twice");
  };
  await timed(async () => {
    const before = await page.evaluate(() => probe.stockStats());
    const packets = await page.evaluate(() => probe.arrivalsMs.length);
    await studio.kill(t, "cell-2-3");
    // Ten seconds of audio are long enough for the browser to give up on the dead address.
    await eventually("packets", () =>
      page.evaluate((least) => probe.framesMs.length > least, from + 10_000 / FRAME_MS),
    );
    const concealedMs = (await page.evaluate(() => probe.stockStats())).concealedMs - before.concealedMs;

    t.diagnostic(
      `${concealedMs.toFixed(0)} ms were concealed, with a jitter buffer of ${before.bufferMs.toFixed(0)} ms`,
    );
    assert.ok(concealedMs < PROMISED_GAP_MS, `${concealedMs} ms were concealed`);
    const heardMs = [...new Set(await framesMs())];
    const stepMs = longestStepMs(heardMs);
    const waitMs = longestStepMs(await page.evaluate((first) => probe.arrivalsMs.slice(first), packets - 1));
    const missingMs = Math.max(...heardMs) - Math.min(...heardMs) - FRAME_MS * (heardMs.length - 1);
    assert.ok(missingMs < PROMISED_GAP_MS, `${missingMs} ms of audio never came`);
    assert.ok(waitMs < PROMISED_GAP_MS, `it waited ${waitMs} ms for a packet`);
    assert.ok(stepMs < waitMs + 100, `the RTP clock stepped by ${stepMs} ms, in a wait of ${waitMs} ms`);
  }).finally(assertNoneCameTwice);
  await studio.hears(page, "ana");
  assert.deepEqual(await page.evaluate(() => probe.states), ["connecting", "connected"]);
});

test("a stock player is sent on to a cell that carries its room", async (t) => {
  const room = await studio.room("--cells=cell-2");
  await studio.cast(t, room, "ana", "cell-1-1");
  const [page] = await stockPlayer(t, room, "cell-1-1");
  await studio.hears(page, "ana");
});

test("the client gets a new standby after a failover, and ends with its room", async (t) => {
  const room = await studio.room();
  await studio.cast(t, room, "ana", "cell-1-1");
  const page = await studio.page(t);
  const { url, token } = await access(room, "cell-2-3");
  await studio.listenAt(page, "cell-2-3", { url: [url, await cluster.url("cell-2-1")], token });
  const protectedOn = (...servers: string[]) =>
    page.evaluate((names) => probe.listener?.status?.standby && names.includes(probe.listener.status.server), servers);
  await eventually("a standby", () => protectedOn("cell-2-3"));

  await studio.kill(t, "cell-2-3");
  await eventually("another server and standby", () => protectedOn("cell-2-1", "cell-2-2"));
  await studio.hears(page, "ana");

  await cluster.run("room", "end", room);
  await eventually("the end", () => page.evaluate(() => probe.listener?.state === "ended"));
  assert.deepEqual(await page.evaluate(() => probe.states), ["connected", "ended: room_ended"]);
});

test("without UDP the client listens and speaks over WebSocket, and outlives its server", async (t) => {
  const browser = await launch(studio.ben.file, NO_UDP);
  const room = await studio.room();
  await studio.cast(t, room, "ana", "cell-1-1");
  const page = await studio.page(t, browser);
  t.after(() => browser.close());
  const { url, token } = await access(room, "cell-2-3");
  await page.evaluate((options) => probe.listen(options), { url: [url, await cluster.url("cell-2-1")], token });
  await page.evaluate((options) => probe.speak(options), await access(room, "cell-1-2", "ben", "speaker"));
  await studio.hears(page, "ana");

  await cluster.run("floor", "grant", room, "ben");
  await studio.hears(page, "ben");
  const transports = await page.evaluate(() => [probe.listener?.transport, probe.speaker?.transport]);
  assert.deepEqual(transports, ["websocket", "websocket"]);

  await studio.kill(t, (await page.evaluate(() => probe.listener?.status?.server)) ?? "");
  await studio.hears(page, "ben");
});

for (const transport of ["webrtc", "websocket"] as const) {
  timedTest(
    `on ${transport}, a listener and a speaker outlive their tokens and their servers, but not their room`,
    async (t) => {
      const room = await studio.room();
      await cluster.run("floor", "grant", room, "ben");
      const page = await studio.page(t);
      const refusedAtMs = Date.now() + 10_000;
      const options = async (nodes: string[], name: string, role: string) => ({
        url: await Promise.all(nodes.map((node) => cluster.url(node))),
        token: await cluster.tokenUntil(refusedAtMs, room, name, role),
        transport,
      });
      // On WebSocket any server of the cell could take over with no receipt.
      const [lost, next] =
        transport === "webrtc" ? [["cell-2-3"], "cell-2-1"] : [["cell-2-1", "cell-2-2", "cell-2-3"], "cell-1-1"];
      const listening = await options(["cell-2-3", next], "fan", "listener");
      await timed(async () => {
        await page.evaluate((given) => probe.speak(given), await options(["cell-1-3", "cell-1-1"], "ben", "speaker"));
        await studio.listenAt(page, "cell-2-3", listening);
        await studio.hears(page, "ben");
      });
      await sleep(refusedAtMs + 500 - Date.now());
      const latecomer = await studio.page(t);
      await latecomer.evaluate((given) => probe.listen(given), listening);
      await eventually("a refusal", () => latecomer.evaluate(() => probe.states.includes("ended: token_expired")));

      await Promise.all([...lost, "cell-1-3"].map((node) => cluster.signal(node, "SIGKILL")));
      t.after(() => cluster.run("up"));
      const servers = () => page.evaluate(() => `${probe.listener?.status?.server} ${probe.speaker?.status?.server}`);
      const wanted = new RegExp(`^${next.slice(0, -1)}[12] cell-1-[12]$`); // each may be at its URL's neighbour
      await eventually("other servers", async () => wanted.test(await servers()));
      // The way that is left was let in by the token, so only a second one shows that the receipt works.
      await eventually("a new second way", () => page.evaluate(() => probe.speaker?.status?.standby));
      await studio.hears(page, "ben");

      await cluster.run("room", "end", room);
      await eventually("the end", () => page.evaluate(() => probe.states.includes("ended: room_ended")));
    },
  );
}

for (const transport of ["webrtc", "websocket"] as const) {
  test(`on ${transport}, speech that is sent on the left is heard only on the left`, async (t) => {
    const room = await studio.room();
    const { url, token } = await access(room, "cell-1-1", "ana", "speaker");
    const ffmpeg = studio.ana.sendOnTheLeft(url, token);
    t.after(() => ffmpeg.kill("SIGKILL"));
    const page = await studio.page(t);
    await page.evaluate((options) => probe.listen(options), { ...(await access(room, "cell-2-1")), transport });
    await studio.hears(page, "ana");

    const loudness = (side: number) => page.evaluate((of) => probe.record(1, 96_000, of), side);
    const [[left = 0], [right = 0]] = await Promise.all([loudness(0), loudness(1)]);
    assert.ok(right < left / 10, `left ${left}, right ${right}`);
  });
}

timedTest("a second WHIP encoder takes over when the first dies", async (t) => {
  const room = await studio.room();
  const first = await studio.cast(t, room, "ana", "cell-1-1");
  await timed(async () => {
    const page = await frameCounter(t, room, "cell-2-1");
    await studio.cast(t, room, "ana", "cell-1-2");
    await eventually("the second encoder", () => cluster.metric("cell-1-2", /ingest_speakers/));
    const waited = await moreFrames(page, 150);
    assert.equal((waited.at(-1)?.sequence ?? 0) - (waited[0]?.sequence ?? 0), waited.length - 1, "the first stays on");

    first.kill("SIGKILL");
    const frames = (await moreFrames(page, 50)).slice(waited.length - 1);
    const gapMs = longestStepMs(frames.map((frame) => frame.atMs));
    t.diagnostic(`the gap was ${gapMs.toFixed(0)} ms`);
    assert.ok(gapMs < PROMISED_GAP_MS, `the gap was ${gapMs} ms`);
  });
});

async function registerRtp(room: string, node: string): Promise<number> {
  const headers = { Authorization: `Bearer ${await cluster.token(room, "ana", "speaker")}` };
  return (await fetch(`${await cluster.url(node)}/v1/rtp/7?twin=true`, { method: "PUT", headers })).status;
}

test("RTP is off by default", async () => {
  assert.equal(await registerRtp(await studio.room(), "cell-1-3"), 403);
});

timedTest("the same RTP sent to two nodes loses no frame when one dies", async (t) => {
  const room = await studio.room();
  const twins = ["cell-1-3", "cell-2-3"];
  await cluster.allowRtpFromLoopback();
  await Promise.all(twins.map((node) => cluster.signal(node, "SIGKILL")));
  await cluster.run("up");
  for (const node of twins) assert.equal(await registerRtp(room, node), 201);

  const ports = await Promise.all(twins.map((node) => cluster.port(node)));
  const splitter = createSocket("udp4", (packet) => ports.map((port) => splitter.send(packet, port + 6, "127.0.0.1")));
  await new Promise<void>((resolve) => splitter.bind(0, "127.0.0.1", resolve));
  const ffmpeg = studio.ana.sendByRtp(7, splitter.address().port);
  t.after(() => ffmpeg.kill("SIGKILL") && splitter.close());

  let steps: number[] = [];
  await timed(async () => {
    const page = await frameCounter(t, room, "cell-2-1");
    await studio.kill(t, "cell-1-3");
    const frames = await moreFrames(page, 100);
    steps = frames.slice(1).map(({ sequence }, i) => sequence - (frames[i]?.sequence ?? 0));
    assert.deepEqual(new Set(steps), new Set([1]));
  }).finally(() => assert.ok(Math.min(...steps) > 0, "a frame came twice, or out of order"));
});

test("the room page works by keyboard on a phone, and shows names as text", async (t) => {
  const name = "<b>Zoë</b> & 解説";
  const open = async () => {
    const page = await studio.browser.newPage({ viewport: { width: 360, height: 740 } });
    t.after(() => page.close());
    await page.goto(cluster.pageUrl, { waitUntil: "networkidle" });
    return page;
  };
  const [fan, caster] = [await open(), await open()];

  await fan.keyboard.press("Tab");
  await fan.keyboard.press("Enter");
  await fan.getByText("Nobody").waitFor();
  await caster.getByLabel("Your name").fill(name);
  for (const key of ["Tab", "Tab", "Space"]) await caster.keyboard.press(key);

  await caster.getByText("You are on air").waitFor();
  await fan.getByText(name).waitFor();
  await fan.getByText(/^\d+ ms$/).waitFor();
  await eventually("a level", async () => Number(await fan.getByRole("meter").getAttribute("aria-valuenow")) > 40);
  assert.equal(await fan.evaluate(() => document.documentElement.scrollWidth), 360);

  await fan.getByRole("button", { name: "Take the floor" }).press("Enter");
  await fan.getByText("You are on air").waitFor();
  await caster.getByRole("button", { name: "Take the floor" }).waitFor();
});
