// With OTHER_STAGES set to a number, `bench talk` keeps that many more stages talking on the cluster during the faults.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { after, before, type TestContext, test } from "node:test";
import { Cluster, eventually, sleep, WEB } from "./support/cluster.js";
import { browserGuest, type Guest, javaGuest } from "./support/guests.js";
import { Studio } from "./support/studio.js";
import { timed, timedTest } from "./support/timed.js";
import { TONE_WINDOW } from "./support/tones.js";

const PROMISED_GAP_MS = 500;
const WINDOW_MS = TONE_WINDOW / 48;
const PITCHES = { ana: 300, ben: 700, cy: 1100, dee: 1700 };
const NAMES = Object.keys(PITCHES);
const OTHER_STAGES = Number(process.env.OTHER_STAGES ?? 0);
/** It stands by for as many again, and takes its share of those of the server that is killed. */
const STAGES_FOR_A_SERVER = 200;
const WARM_UP_S = 30;
const LOUD = 0.2;
const HEARD = LOUD / 4;

let studio: Studio;

before(async () => {
  const servers = Math.max(3, Math.ceil(OTHER_STAGES / STAGES_FOR_A_SERVER));
  studio = await (OTHER_STAGES ? Studio.around(await Cluster.startForLoad(servers)) : Studio.open(3, "--cells=1"));
});

after(() => studio.close());

/** Ana listens by WebRTC and Ben by WebSocket, both at one server. Cy is at another, and Dee has a Java player. */
async function arrive(t: TestContext, room: string): Promise<[Guest, Guest, Guest, Guest]> {
  return Promise.all([
    browserGuest(t, studio, { room, name: "ana", node: "cell-1-3", transport: "webrtc" }, PITCHES),
    browserGuest(t, studio, { room, name: "ben", node: "cell-1-3", transport: "websocket" }, PITCHES),
    browserGuest(t, studio, { room, name: "cy", node: "cell-1-1", transport: "webrtc" }, PITCHES),
    javaGuest(t, studio, room, "dee", PITCHES),
  ]);
}

/** Runs in a page. */
const told = () => JSON.stringify([probe.states, probe.listener?.status, probe.speaker?.status]);

/** Waits until each guest has been played half a second of just these talkers, less themselves. */
async function allHear(guests: Guest[], talkers: Guest[]): Promise<void> {
  for (const guest of guests) {
    const wanted = talkers.flatMap(({ name }) => (name === guest.name ? [] : name)).join();
    let last: string[] = [];
    await eventually(`${guest.name} to hear "${wanted}"`, async () => {
      last = (await guest.heard(-24)).map((tones) => NAMES.filter((_, i) => (tones[i] ?? 0) > HEARD).join());
      return last.filter((each) => each === wanted).length >= 20;
    }).catch(async (error) => {
      const statuses = await Promise.all(guests.map(({ page }) => page?.evaluate(told)));
      assert.fail(`${error.message}, and got "${last.join("/")}". The browsers were told:\n${statuses.join("\n")}`);
    });
  }
}

/** The longest that any guest is without any other talker, from before the action until 3 s after it. */
async function longestGapMs(
  t: TestContext,
  guests: Guest[],
  talkers: Guest[],
  action: () => Promise<unknown>,
): Promise<number> {
  const froms = await Promise.all(guests.map(async (guest) => (await guest.heard(0)).length));
  await action();
  const untils = await Promise.all(guests.map(async (guest) => (await guest.heard(0)).length + 3000 / WINDOW_MS));
  const gapsMs: number[] = [];
  for (const [at, guest] of guests.entries()) {
    await eventually("three seconds", async () => (await guest.heard(Math.ceil(untils[at] ?? 0))).length > 0);
    const heard = await guest.heard(froms[at] ?? 0);
    const gaps = talkers
      .filter((talker) => talker !== guest)
      .map(({ name }) => {
        const line = heard.map((tones) => ((tones[NAMES.indexOf(name)] ?? 0) > HEARD ? "|" : ".")).join("");
        return Math.round(WINDOW_MS * Math.max(...line.split("|").map((run) => run.length)));
      });
    t.diagnostic(`${guest.name}'s longest gaps: ${gaps.join(", ")} ms`);
    gapsMs.push(...gaps);
  }
  return Math.max(...gapsMs);
}

/** Returns once they have warmed up. The result waits for their report. */
async function startOtherStages(t: TestContext): Promise<() => Promise<unknown>> {
  if (!OTHER_STAGES) return async () => {};
  const args = ["bench", "talk", "--dir", studio.cluster.dir, `--stages=${OTHER_STAGES}`, "--seconds=40"];
  const load = spawn(join(WEB, "../stagecast"), [...args, `--warm-up=${WARM_UP_S}`]);
  t.after(() => load.kill());
  const ended = once(load, "close");
  let printed = "";
  for (const output of [load.stdout, load.stderr]) {
    output.on("data", (text) => {
      printed += text;
    });
  }
  await eventually("the other stages", async () => printed.includes("Warming up") || load.exitCode !== null, 300_000);
  assert.equal(load.exitCode, null, printed);
  await sleep(1000 * WARM_UP_S);
  return () => ended.then(() => t.diagnostic(printed));
}

test("guests take turns, come on and go off, and each hears the others and never itself", async (t) => {
  const room = await studio.room();
  const guests = await arrive(t, room);
  const [ana, ben, cy, dee] = guests;
  await Promise.all(guests.map((guest) => guest.say(LOUD)));
  await allHear([ben, cy, dee], [ana]);

  await studio.cluster.run("stage", room, "ana", "ben", "dee");
  await allHear(guests, [ana, ben, dee]);
  for (const { page } of [ana, ben, cy]) {
    await eventually("the names", async () => (await page?.evaluate(() => probe.talking.join())) === "ana,ben,dee");
  }

  await ben.say(0);
  await studio.cluster.run("stage", room, ...NAMES);
  await allHear(guests, [ana, cy, dee]);
  await eventually("the names", async () => (await ben.page?.evaluate(() => probe.talking.join())) === "ana,cy,dee");

  await studio.cluster.run("stage", room, "ben", "cy", "dee", "--mute=dee");
  await allHear(guests, [cy]);

  await studio.cluster.run("stage", room, "ana", "cy", "dee", "--gain=ana=20", "--gain=cy=20", "--gain=dee=20");
  await allHear([ben], [ana, cy, dee]);
  const peak = Math.max(...(await ben.heard(0)).map((tones) => tones.at(-1) ?? 0));
  assert.ok(peak > 0.5 && peak < 1, `the loudest sample was ${peak}`);
  for (const guest of [ben, cy, dee]) {
    const own = (await guest.heard(0)).filter((tones) => (tones[NAMES.indexOf(guest.name)] ?? 0) > HEARD);
    assert.ok(own.length < 10, `${guest.name} heard itself in ${own.length} windows`); // A click has every pitch.
  }

  await studio.cluster.run("floor", "grant", room, "dee");
  await allHear([ana, ben, cy], [dee]);
  assert.equal(await studio.cluster.metric("core-1", /frames_mixed_total/), 0, "nobody has needed a mix");
});

timedTest("three browsers and a Java player converse through a killed broker and a killed voice server", async (t) => {
  const otherStagesEnd = await startOtherStages(t);
  const room = await studio.room();
  await studio.cluster.run("stage", room, ...NAMES);
  const guests = await arrive(t, room);
  const [ana, ben, cy, dee] = guests;
  const talkers = [ana, cy, dee];
  await Promise.all(talkers.map((guest) => guest.say(LOUD)));
  await allHear(guests, talkers);
  for (const { page } of [ana, ben, cy]) {
    await eventually("standbys", async () =>
      page?.evaluate(() => probe.listener?.status?.standby && probe.speaker?.status?.standby),
    ).catch(async (error) => assert.fail(`${error.message}. The browser was told:\n${await page?.evaluate(told)}`));
  }

  await timed(async () => {
    for (const node of ["core-1", "cell-1-3"]) {
      t.diagnostic(`${node} is killed`);
      const gapMs = await longestGapMs(t, guests, talkers, () => studio.kill(t, node));
      assert.ok(gapMs < PROMISED_GAP_MS, `without ${node}, the gap was ${gapMs} ms`);
    }
  });

  await Promise.all([cy.say(0), ben.say(LOUD)]);
  await allHear(guests, [ana, ben, dee]);
  await otherStagesEnd();
});
