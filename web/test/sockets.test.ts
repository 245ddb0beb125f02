import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import { eventually, sleep } from "./support/cluster.js";
import { Studio } from "./support/studio.js";
import { timed, timedTest } from "./support/timed.js";

const PROMISED_GAP_MS = 500;
const FRAME_MS = 20;
const FIRST = "cell-2-3";
const BRIDGES = ["cell-2-1", "cell-2-2"];

let studio: Studio;

before(async () => {
  studio = await Studio.open();
});

after(() => studio.close());

/** A listener that knows only one URL, and is protected by a standby. */
async function listener(t: TestContext): Promise<Page> {
  const room = await studio.room();
  await studio.cast(t, room, "ana", "cell-1-1");
  const page = await studio.page(t);
  const options = { url: await studio.cluster.url(FIRST), token: await studio.cluster.token(room, "fan", "listener") };
  await page.evaluate(() => {
    probe.watchDecoders();
    probe.trapSocket();
  });
  await studio.listenAt(page, FIRST, { ...options, transport: "websocket" });
  await protectedAwayFrom(page, "");
  await studio.hears(page, "ana");
  return page;
}

function protectedAwayFrom(page: Page, lost: string): Promise<string> {
  return eventually("a server and a standby", () =>
    page.evaluate((name) => {
      const status = probe.listener?.status;
      return status?.standby && status.server !== name ? status.server : "";
    }, lost),
  );
}

/** Returns the listener's new server. */
function survives(t: TestContext, page: Page, lost: string, fault: () => Promise<unknown>): Promise<string> {
  return timed(async () => {
    const from = await page.evaluate(() => probe.decodedAtMs.length - 1);
    await fault();
    const next = await protectedAwayFrom(page, lost);
    const timesMs = await page.evaluate((first) => [...probe.decodedAtMs.slice(first), performance.now()], from);
    const gapMs = Math.max(...timesMs.slice(1).map((timeMs, i) => timeMs - (timesMs[i] ?? 0)));
    t.diagnostic(`the gap was ${gapMs.toFixed(0)} ms`);
    assert.ok(gapMs < PROMISED_GAP_MS, `the gap was ${gapMs} ms`);
    await studio.hears(page, "ana");
    assert.deepEqual(await page.evaluate(() => probe.states), ["connected"]);
    return next;
  });
}

timedTest("a WebSocket listener plays on when its server is killed, and again when the next one is", async (t) => {
  const page = await listener(t);
  const second = await survives(t, page, FIRST, () => studio.kill(t, FIRST));
  await studio.cluster.run("up");
  await survives(t, page, second, () => studio.kill(t, second));
});

timedTest("a WebSocket listener plays on when its server falls silent", async (t) => {
  const page = await listener(t);
  t.after(() => studio.cluster.signal(FIRST, "SIGCONT"));
  await survives(t, page, FIRST, () => studio.cluster.signal(FIRST, "SIGSTOP"));
});

timedTest("a WebSocket listener asks its standby when only it has lost its server", async (t) => {
  const page = await listener(t);
  const deafen = () => probe.listening && Object.assign(probe.listening, { onmessage: null }).url;
  await survives(t, page, FIRST, () => page.evaluate(deafen));
});

timedTest("a pause in speech moves no WebSocket listener", async (t) => {
  const page = await studio.page(t);
  const token = await studio.cluster.token(await studio.room(), "fan", "listener");
  const url = await studio.cluster.url(FIRST);
  await timed(async () => {
    await studio.listenAt(page, FIRST, { url, token, transport: "websocket" });
    await protectedAwayFrom(page, "");
    await sleep(3000);
    assert.equal(await protectedAwayFrom(page, ""), FIRST);
  });
});

timedTest("a WebSocket listener whose clock is set forward learns the server's anew at once", async (t) => {
  const page = await listener(t);
  const unusable = await timed(() => page.evaluate(() => probe.stepClock()));
  assert.ok(unusable * FRAME_MS < PROMISED_GAP_MS, `${unusable} frames came before the answer`);
  await studio.hears(page, "ana");
});

test("a WebSocket speaker whose clock is set forward sends no frame without a date", async (t) => {
  const page = await studio.page(t);
  const token = await studio.cluster.token(await studio.room(), "ana", "speaker");
  const url = await studio.cluster.url(FIRST);
  await page.evaluate((given) => probe.speak({ ...given, transport: "websocket" }), { url, token });
  await eventually("the air", () => page.evaluate(() => probe.speaker?.status?.onAir));
  assert.ok(!(await page.evaluate(() => probe.datesAfterClockStep(35))).includes(0));
});

test("a WebSocket listener leaves a cell that has lost its feed", async (t) => {
  const room = await studio.room();
  await studio.cast(t, room, "ana", "cell-1-1");
  const page = await studio.page(t);
  const url = [await studio.cluster.url(FIRST), await studio.cluster.url("cell-1-3")];
  const token = await studio.cluster.token(room, "fan", "listener");
  await studio.listenAt(page, FIRST, { url, token, transport: "websocket" });
  assert.equal(await protectedAwayFrom(page, ""), FIRST);

  await Promise.all(BRIDGES.map((node) => studio.kill(t, node)));
  await eventually("the other cell", () => page.evaluate(() => probe.listener?.status?.server.startsWith("cell-1")));
  await studio.hears(page, "ana");
});
