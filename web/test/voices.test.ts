import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import { type Cluster, eventually, sleep } from "./support/cluster.js";
import { Ear } from "./support/ear.js";
import { Studio } from "./support/studio.js";
import { timed, timedTest } from "./support/timed.js";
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

/** Ben's monitor, which knows one URL, plays ana. */
async function monitor(t: TestContext, ...roomOptions: string[]): Promise<Page> {
  const room = await studio.room(...roomOptions);
  await cluster.run("stage", room, "ana", "ben");
  await studio.cast(t, room, "ana", "cell-2-1");
  const page = await studio.page(t);
  const options = { url: await cluster.url(ENTRANCE), token: await cluster.token(room, "ben", "speaker") };
  await page.evaluate(() => probe.watchDecoders());
  await page.evaluate((given) => probe.hearOthers(given), options);
  await playsMore(page);
  return page;
}

/** Returns how many frames it had played before. */
async function playsMore(page: Page): Promise<number> {
  const count = () => page.evaluate(() => probe.decodedAtMs.length);
  const from = await count();
  await eventually("two seconds of audio", async () => (await count()) >= from + 100);
  return from;
}

test("a voice on a server outside its room's cells is told who is talking", async (t) => {
  const page = await monitor(t, "--cells=cell-2");

  await eventually("ana to be talking", () => page.evaluate(() => probe.monitor?.status?.stage?.[0]?.talking), 5000);
});

timedTest("a monitor plays on when its server freezes", async (t) => {
  const page = await monitor(t);
  await timed(async () => {
    const from = await playsMore(page);
    t.after(() => cluster.signal(ENTRANCE, "SIGCONT"));

    await cluster.signal(ENTRANCE, "SIGSTOP");

    await playsMore(page);
    const timesMs = await page.evaluate((first) => probe.decodedAtMs.slice(first), from);
    const gapMs = Math.max(...timesMs.slice(1).map((atMs, i) => atMs - (timesMs[i] ?? 0)));
    t.diagnostic(`the gap was ${gapMs.toFixed(0)} ms`);
    assert.ok(gapMs < PROMISED_GAP_MS, `the gap was ${gapMs} ms`);
  });
});

timedTest("a caster and its monitor leave a server that gets SIGTERM before it stops", async (t) => {
  const room = await studio.room();
  const ear = await Ear.at(t, studio, room, "cell-2-3");
  const page = await studio.page(t);
  const options = { url: await cluster.url(ENTRANCE), token: await cluster.token(room, "ana", "speaker") };
  await page.evaluate((given) => probe.speak(given).then(() => probe.hearOthers(given)), options);
  const server = await eventually("a protected caster", () =>
    page.evaluate(() => {
      const { status, transport } = probe.speaker ?? {};
      return status?.onAir && status.standby && transport === "webrtc" ? status.server : "";
    }),
  );

  await timed(async () => {
    const gapMs = await ear.longestGapMs(() => stop(t, server));

    t.diagnostic(`the gap was ${gapMs.toFixed(0)} ms`);
    assert.ok(gapMs < PROMISED_GAP_MS, `the gap was ${gapMs} ms`);
    assert.deepEqual(await page.evaluate(() => probe.states), ["connected"]);
  });
});

test("a server with nothing but a monitor waits for that to leave", async (t) => {
  const page = await studio.page(t);
  const token = await cluster.token(await studio.room("--cells=cell-2"), "ben", "speaker");
  await page.evaluate((given) => probe.hearOthers(given), { url: await cluster.url(ENTRANCE), token });
  const server = await eventually("a server", () => page.evaluate(() => probe.monitor?.status?.server));
  await page.evaluate(() => probe.states.splice(0));

  await stop(t, server);

  assert.deepEqual(await page.evaluate(() => probe.states), []);
});

timedTest("the room page blames only the server that was killed, though the speaker was there too", async (t) => {
  const link = `${await cluster.url(ENTRANCE)}/#token=${await cluster.token(await studio.room(), "guest", "speaker")}`;
  const [ann, fan] = [await Visitor.open(t, studio.browser, link), await Visitor.open(t, studio.browser, link)];
  await ann.press("Take the floor");
  await fan.listensAt(ENTRANCE);
  await fan.hearsSpeech();

  await timed(async () => {
    await studio.kill(t, ENTRANCE);

    await fan.sees(/moved from/);
    for (let look = 0; look < 50; look++, await sleep(100)) assert.match(await fan.text(), /moved from cell-1-3/);
  });
});

/** A server that somebody still depends on takes 20 s to stop. */
async function stop(t: TestContext, server: string): Promise<void> {
  const url = await cluster.url(server);
  const hasStopped = async () => !(await fetch(`${url}/v1/servers`).catch(() => undefined));
  t.after(async () => {
    await eventually("the server's end", hasStopped, 30_000);
    await cluster.signal(server, "SIGKILL").catch(() => {});
    await cluster.run("up");
  });
  await cluster.signal(server, "SIGTERM");
  await eventually(`${server} to stop`, hasStopped, 15_000);
}
