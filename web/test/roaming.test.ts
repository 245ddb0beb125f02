import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import { fileURLToPath } from "node:url";
import { eventually, sleep } from "./support/cluster.js";
import { Ear } from "./support/ear.js";
import { knownIssue } from "./support/known-issue.js";
import { HAS_OWN_NETWORK, openPhone, runInOwnNetwork } from "./support/phone.js";
import { WINDOW_SAMPLES } from "./support/spectrogram.js";
import { Studio } from "./support/studio.js";
import { TcpProxy } from "./support/tcp-proxy.js";
import { timed, timedTest } from "./support/timed.js";

const LONGEST_SILENCE_MS = 1000;
const ROUND_TRIP_MS = 50;
const WINDOW_MS = WINDOW_SAMPLES / 48;

/** Long enough for the listener to have returned to WebRTC too. */
const RECORDED_MS = 8000;

/** A fifth of the hum's loudness. */
const FAINTEST = 1;

/** The length of each stretch in which the hum has all but gone. */
function silencesMs(loudness: number[]): number[] {
  const marks = loudness.map((level) => (level < FAINTEST ? "_" : " ")).join("");
  return (marks.replace(/^_+/, "").match(/_+/g) ?? []).map((stretch) => stretch.length * WINDOW_MS);
}

if (HAS_OWN_NETWORK) {
  let studio: Studio;

  before(async () => {
    studio = await Studio.open(2);
  });

  after(() => studio.close());

  const far = async (t: TestContext, node: string) =>
    (await TcpProxy.open(t, await studio.cluster.port(node), ROUND_TRIP_MS)).url;

  for (const transport of [undefined, "websocket"] as const) {
    timedTest(
      `a listener on ${transport ?? "webrtc"} hears again within a second, and says what happened`,
      async (t) => {
        const { cluster } = studio;
        const room = await studio.room();
        const ffmpeg = studio.ana.sendHum(await cluster.url("cell-1-1"), await cluster.token(room, "ana", "speaker"));
        t.after(() => ffmpeg.kill("SIGKILL"));
        const { page, leaveWifi } = await openPhone(t, studio);
        const options = { url: await far(t, "cell-2-1"), token: await cluster.token(room, "fan"), transport };
        await page.evaluate((given) => probe.listen(given), options);
        await eventually("two seconds of hum", async () => {
          const loudness = await page.evaluate((samples) => probe.record(125, samples), WINDOW_SAMPLES);
          return loudness.slice(10).every((level) => level >= FAINTEST);
        });
        const transportNow = () => page.evaluate(() => probe.listener?.transport);
        assert.equal(await transportNow(), transport ?? "webrtc");

        await timed(async () => {
          const size = { windows: RECORDED_MS / WINDOW_MS, samples: WINDOW_SAMPLES };
          const recording = page.evaluate(({ windows, samples }) => probe.record(windows, samples), size);
          await sleep(1000);
          leaveWifi();

          const silences = silencesMs(await recording);
          t.diagnostic(`the silences were ${silences.join(", ")} ms`);
          assert.ok(Math.max(...silences) < LONGEST_SILENCE_MS, `the silences were ${silences} ms`);
          assert.deepEqual(await page.evaluate(() => probe.states), ["connected", "reconnecting", "connected"]);
        });
        assert.equal(await transportNow(), transport ?? "webrtc");
      },
    );
  }

  timedTest("a listener on webrtc notices within a second though nobody speaks", async (t) => {
    const token = await studio.cluster.token(await studio.room(), "fan");
    const { page, leaveWifi } = await openPhone(t, studio);
    await page.evaluate((given) => probe.listen(given), { url: await far(t, "cell-2-1"), token });
    await eventually("a standby", () => page.evaluate(() => probe.listener?.status?.standby));

    await timed(async () => {
      leaveWifi();

      const hasNoticed = () => page.evaluate(() => probe.states.includes("reconnecting"));
      await eventually("the listener to notice", hasNoticed, LONGEST_SILENCE_MS);
    });
    await eventually("a new seat", () => page.evaluate(() => probe.states.at(-1) === "connected"));
  });

  for (const transport of [undefined, "webrtc"] as const) {
    timedTest(`a caster on ${transport ?? "both transports"} is heard again within a second`, async (t) => {
      const { cluster } = studio;
      const room = await studio.room();
      const ear = await Ear.at(t, studio, room, "cell-2-1");
      const { page, leaveWifi } = await openPhone(t, studio);
      const options = { url: await far(t, "cell-1-1"), token: await cluster.token(room, "ana", "speaker"), transport };
      await page.evaluate((given) => probe.speak(given), options);
      const isSettled = () =>
        page.evaluate(() => probe.speaker?.status?.standby && probe.speaker.transport === "webrtc");
      await eventually("both ways", isSettled);

      const gapMs = await timed(() =>
        ear.longestGapMs(async () => {
          leaveWifi();
          await ear.hearsMore(100);
          await eventually("both ways again", isSettled);
        }),
      );
      t.diagnostic(`the gap was ${gapMs.toFixed(0)} ms`);
      const check = () => assert.ok(gapMs < LONGEST_SILENCE_MS, `the gap was ${gapMs} ms`);
      // Its new offers are answered in time, but Chromium takes about 2 s to connect WebRTC on a new network.
      await (transport ? knownIssue("the gap was", check) : check());
    });
  }
} else {
  test("listeners and casters carry on when Wi-Fi gives way to mobile", async () => {
    console.log(await runInOwnNetwork(fileURLToPath(import.meta.url)));
  });
}
