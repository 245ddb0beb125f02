import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually, sleep } from "./support/cluster.js";
import { Studio } from "./support/studio.js";
import { steadily, timed } from "./support/timed.js";

/** What Opus, a jitter buffer's stretching and the measure itself blur. */
const BLUR_MS = 25;

test("a WebRTC listener that is asked to move goes on where it stopped", async (t) => {
  const studio = await Studio.open(2);
  try {
    const { cluster } = studio;
    const room = await studio.room();
    const ffmpeg = studio.ana.sendSiren(await cluster.url("cell-1-1"), await cluster.token(room, "ana", "speaker"));
    t.after(() => ffmpeg.kill("SIGKILL"));
    const page = await studio.page(t);
    const url = await Promise.all(["cell-2-1", "cell-2-2", "cell-1-2"].map((node) => cluster.url(node)));
    await page.evaluate((options) => probe.listen(options), { url, token: await cluster.token(room, "fan") });
    await eventually("audio", () => page.evaluate(() => probe.listener?.status?.packets));

    const skipsMs: number[] = [];
    for (let move = 0; move < 5; move++) {
      const skipMs = await steadily(() =>
        timed(() => sleep(1500).then(() => page.evaluate(() => probe.skipInMoveMs()))),
      );
      skipsMs.push(Math.round(skipMs));
    }

    t.diagnostic(`the moves skipped ${skipsMs} ms`);
    // A busy machine can spoil a move or two.
    assert.ok(skipsMs.filter((each) => Math.abs(each) < BLUR_MS).length >= 3, `the moves skipped ${skipsMs} ms`);
  } finally {
    await studio.close();
  }
});
