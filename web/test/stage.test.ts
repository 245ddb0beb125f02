import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import { type Cluster, eventually, sleep } from "./support/cluster.js";
import { openConsole, press } from "./support/operator.js";
import { Studio } from "./support/studio.js";
import { timed, timedTest } from "./support/timed.js";
import { Visitor } from "./support/visitor.js";

let studio: Studio;
let cluster: Cluster;

before(async () => {
  studio = await Studio.open(2, "--cells=1");
  cluster = studio.cluster;
});

after(() => studio.close());

/** A visitor who listens, and whose loudspeaker can be told apart into a steady hum and speech. */
async function arrive(t: TestContext, name: string, link = cluster.pageUrl) {
  const visitor = await Visitor.open(t, studio.browser, link, name);
  const players = await visitor.page.evaluateHandle(() => {
    const all: HTMLAudioElement[] = [];
    window.Audio = class extends Audio {
      constructor() {
        super();
        all.push(this);
      }
    };
    return all;
  });
  await visitor.press("Listen");
  const participant = await eventually("a seat", () => visitor.page.locator("#identity").textContent());
  const listenOnce = () =>
    players.evaluate(async (all) => {
      const context = new AudioContext({ sampleRate: 48_000 });
      const analyser = new AnalyserNode(context, { fftSize: 4096, smoothingTimeConstant: 0 });
      for (const { muted, srcObject } of all)
        if (!muted && srcObject instanceof MediaStream) context.createMediaStreamSource(srcObject).connect(analyser);
      const decibels = new Float32Array(analyser.frequencyBinCount);
      const at = (hz: number) => Math.round((hz * analyser.fftSize) / context.sampleRate);
      let [hums, speaks] = [0, 0];
      for (let look = 0; look < 40; look++) {
        await new Promise((resolve) => setTimeout(resolve, 50));
        analyser.getFloatFrequencyData(decibels);
        hums += Number((decibels[at(440)] ?? 0) > -40);
        speaks += Number(Math.max(...decibels.subarray(at(600))) > -55);
      }
      await context.close();
      return `${hums > 24 ? "hum" : hums < 10 ? "no hum" : "?"}, ${speaks > 6 ? "speech" : speaks < 3 ? "no speech" : "?"}: ${hums} and ${speaks} of 40`;
    });
  const hears = (wanted: string) =>
    eventually(
      `${name} to hear ${wanted}`,
      async () => {
        const heard = await listenOnce();
        t.diagnostic(`${name} hears ${heard}`);
        return heard.startsWith(wanted);
      },
      60_000,
    );
  return { visitor, participant, hears };
}

test("a caster in a browser and one on an encoder hear each other and not themselves, and a fan hears both", async (t) => {
  const [ana, ben, fan] = [await arrive(t, "Ana"), await arrive(t, "Ben"), await arrive(t, "Fan")];
  const encoder = studio.ana.sendHum(
    await cluster.url("cell-1-1"),
    await cluster.token("final", ana.participant, "speaker"),
  );
  t.after(() => encoder.kill("SIGKILL"));
  await cluster.run("stage", "final", ana.participant, ben.participant);
  await ben.visitor.sees(/Ana.*, Ben/);
  await ben.visitor.press("Take the floor");

  await ben.visitor.sees(/You are on air/);
  await fan.visitor.sees(/Ana \(talking\), Ben \(talking\)/);
  await Promise.all([fan.hears("hum, speech"), ana.hears("no hum, speech"), ben.hears("hum, no speech")]);

  await cluster.run("stage", "final", ben.participant, "--mute", ben.participant);
  await ben.visitor.sees(/You are on the stage, and muted/);
  await cluster.run("stage", "final", ben.participant);
  await Promise.all([fan.hears("no hum, speech"), ana.hears("no hum, speech")]);
  assert.ok(await ben.visitor.hasOpenMicrophone(), "a voice that stays keeps its microphone");

  await cluster.run("stage", "final", ana.participant);
  await ben.visitor.sees(/The floor was taken from you, and your microphone is off/);
});

test("an operator sets a stage in the console, sees its sources, and is told of bad input", async (t) => {
  const room = await studio.room();
  await studio.cast(t, room, "ana", "cell-1-2");
  const page = await openConsole(t, studio, await cluster.run("token", "--role", "admin"));
  const dialog = page.locator("#stage");
  await press(page, `Set the stage of ${room}`);
  await page.getByLabel("Voice 1", { exact: true }).fill("ana");
  await page.getByLabel("Voice 2", { exact: true }).fill("ana");
  await press(page, "Set the stage");
  await dialog.getByText("a participant is named twice").waitFor();

  await page.getByLabel("Voice 2", { exact: true }).fill("<b>game");
  await page.getByLabel("Gain of voice 2").fill("-12");
  await page.getByLabel("Mute voice 2").check();
  await press(page, "Set the stage");
  await dialog.waitFor({ state: "hidden" });

  await page.locator("#rooms").getByText("ana + <b>game (muted)").waitFor();
  // Mixers run only for a listener that needs them.
  const stock = { url: await cluster.url("cell-1-1"), token: await cluster.token(room, "fan") };
  await (await studio.page(t)).evaluate(({ url, token }) => probe.playStock(url, token), stock);
  await press(page, `Set the stage of ${room}`);
  assert.equal(await page.getByLabel("Gain of voice 2").inputValue(), "-12");
  await dialog.getByText(/^core-\d live, core-\d waiting$/).waitFor();
  await dialog.getByText("cell-1-2 live").waitFor();
  if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/stage-dialog.png` });
});

test("a voice is told who is talking, though its server has no listener of the room", async (t) => {
  const room = await studio.room();
  await cluster.run("stage", room, "ana", "ben");
  await studio.cast(t, room, "ana", "cell-1-1");
  const page = await studio.page(t);
  const options = { url: await cluster.url("cell-1-2"), token: await cluster.token(room, "ben", "speaker") };
  await page.evaluate((given) => probe.speak(given), options);

  await eventually("ana to be talking", () => page.evaluate(() => probe.speaker?.status?.stage?.[0]?.talking));
});

timedTest(
  "a voice whose link has expired while it waited hears the others and not itself, until it stops listening",
  async (t) => {
    const room = await studio.room();
    const url = await cluster.url("cell-1-1");
    const encoder = studio.ana.sendHum(url, await cluster.token(room, "ana", "speaker"));
    t.after(() => encoder.kill("SIGKILL"));
    const refusedAtMs = Date.now() + 10_000;
    const ben = await timed(async () =>
      arrive(t, "Ben", `${url}/#token=${await cluster.tokenUntil(refusedAtMs, room, "guest", "speaker")}`),
    );
    const cy = await arrive(t, "Cy", `${url}/#token=${await cluster.token(room, "guest", "speaker")}`);
    const own = studio.ben.sendByWhip(url, await cluster.token(room, ben.participant, "speaker"));
    t.after(() => own.kill("SIGKILL"));
    await sleep(refusedAtMs + 100 - Date.now());

    await cluster.run("stage", room, "ana", ben.participant, cy.participant);

    await ben.visitor.sees(/ana.*, Ben.*, Cy/);
    await Promise.all([ben.hears("hum, no speech"), cy.hears("hum, speech")]);
    await cy.visitor.press("Stop listening");
    await cy.hears("no hum");
  },
);
