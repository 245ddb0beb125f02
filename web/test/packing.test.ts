import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { eventually } from "./support/cluster.js";
import { Studio } from "./support/studio.js";

const PACKET_MS = 60;

test("a stock player decodes speech at three frames a packet, through a hand-off and a takeover", async (t) => {
  const studio = await Studio.open();
  const { cluster } = studio;
  try {
    const file = join(cluster.dir, "cluster.toml");
    await cluster.run("down");
    const text = await readFile(file, "utf8");
    await writeFile(file, text.replaceAll("demo_backend", "frames_per_datagram = 3\ndemo_backend"));
    await cluster.run("up");
    const room = await studio.room();
    await studio.cast(t, room, "ana", "cell-1-1");
    await studio.cast(t, room, "ben", "cell-1-2");
    const page = await studio.page(t);
    const access = { url: await cluster.url("cell-2-3"), token: await cluster.token(room, "fan") };
    await page.evaluate(({ url, token }) => probe.playStock(url, token, true), access);
    await studio.hears(page, "ana");

    await cluster.run("floor", "grant", room, "ben");
    await studio.hears(page, "ben");
    await studio.assertNoHole(page, ["cell-2-1", "cell-2-2"]);
    await eventually("the player's report", () => cluster.metric("cell-2-3", /rtcp_reports_total.*received/));
    await eventually("a report to ffmpeg", () => cluster.metric("cell-1-1", /rtcp_reports_total.*sent/));

    await cluster.signal("cell-2-3", "SIGKILL");
    await studio.hears(page, "ben");
    const timesMs = await page.evaluate(() => probe.packetsMs);
    const steps = timesMs.slice(1).map((timeMs, i) => timeMs - (timesMs[i] ?? 0));
    assert.ok(steps.filter((step) => step >= PACKET_MS).length > steps.length / 2, "most packets hold three frames");
    assert.ok((await page.evaluate(() => probe.framesMs.length)) > 2 * timesMs.length, "as their first bytes say too");
    assert.deepEqual(await page.evaluate(() => probe.states), ["connecting", "connected"]);
  } finally {
    await studio.close();
  }
});
