import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { after, before, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import type { ListenerOptions, Transport } from "../src/index.js";
import { type Cluster, eventually } from "./support/cluster.js";
import { runJava } from "./support/guests.js";
import type { Transcript } from "./support/probe.js";
import { Studio } from "./support/studio.js";
import { timed, timedTest } from "./support/timed.js";
import { Visitor } from "./support/visitor.js";

const NODES = ["cell-1-1", "cell-1-2", "cell-1-3"];
const IN_STEP_MS = 40;

/** The kill cuts one word, and the change to a new connection may cut another. A word that is cut is not heard from its start. */
const CUTS = 2;
const AT_A_CUT_MS = 200;

/** No multiple of the 400 ms between two words, so a word that is not delayed is far from every caption. */
const DELAY_MS = 1000;

let studio: Studio;
let cluster: Cluster;

before(async () => {
  studio = await Studio.open(3, "--cells=1");
  cluster = studio.cluster;
});

after(() => studio.close());

async function listener(t: TestContext, room: string, name: string, node: string, more: Partial<ListenerOptions>) {
  const page = await studio.page(t);
  const options = { url: await cluster.url(node), token: await cluster.token(room, name), ...more };
  await studio.listenAt(page, node, options, true);
  await eventually("a standby", () => page.evaluate(() => probe.listener?.status?.standby));
  return { page, transcript: () => page.evaluate(() => probe.transcript) };
}

/** Runs `Captioner.java`, and gives what its player has been told. */
async function captioner(t: TestContext, room: string) {
  const tokens = [await cluster.token(room, "ana", "speaker"), await cluster.token(room, "java")];
  const java = await runJava(t, cluster, "Captioner.java", ...tokens);
  const transcript: Transcript = { wordsMs: [], messages: [], missed: 0 };
  let onSays = () => {};
  createInterface(java.stdout).on("line", (line) => {
    const [what, first, second] = line.split(" ");
    if (what === "says") onSays();
    if (what === "word") transcript.wordsMs.push(Number(first));
    if (what === "caption") transcript.messages.push({ atMs: Number(first), number: Number(second) });
    if (what === "missed") transcript.missed += Number(first);
  });
  const beginsWord = () =>
    new Promise<void>((resolve) => {
      onSays = resolve;
    });
  return { transcript: async () => transcript, beginsWord };
}

function assertWhole(name: string, { messages, missed }: Transcript): void {
  const numbers = messages.map(({ number }) => number);
  const expected = numbers.map((_, i) => (numbers[0] ?? 0) + i);
  assert.deepEqual([numbers, missed], [expected, 0], `${name} gets every message once and in order`);
}

/** How long after its word each of these captions came. */
function offsetsMs({ wordsMs, messages }: Transcript, from: number, to: number): number[] {
  const nearest = (atMs: number) => wordsMs.map((wordMs) => atMs - wordMs).sort((a, b) => Math.abs(a) - Math.abs(b))[0];
  return messages
    .filter(({ number }) => number > from && number <= to)
    .map(({ atMs }) => Math.round(nearest(atMs) ?? Infinity));
}

timedTest(
  "browsers on both transports and a Java player show each caption with its word through a killed server",
  async (t) => {
    const room = await studio.room();
    const { transcript: java, beginsWord } = await captioner(t, room);
    const node = await eventually("the player's server", async () => {
      const seated = await Promise.all(NODES.map((each) => cluster.metric(each, /^stagecast_listeners[ {]/)));
      return (
        (await java()).messages.length > 0 && seated.reduce((sum, each) => sum + each) === 1 && NODES[seated.indexOf(1)]
      );
    });
    assert.ok(node);
    const [webrtc, websocket, lateWebrtc, lateWebsocket] = await Promise.all([
      listener(t, room, "webrtc", node, { transport: "webrtc" }),
      listener(t, room, "websocket", node, { transport: "websocket" }),
      listener(t, room, "late webrtc", node, { transport: "webrtc", delayMs: DELAY_MS }),
      listener(t, room, "late websocket", node, { transport: "websocket", delayMs: DELAY_MS }),
    ]);
    const browsers = Object.entries({ webrtc, websocket, lateWebrtc, lateWebsocket });
    const all = [
      ...browsers.map(([name, { transcript }]) => ({ name, transcript })),
      { name: "java", transcript: java },
    ];
    const allGet = async (number: number) => {
      for (const { name, transcript } of all) {
        await eventually(`${name} to get caption ${number}`, async () =>
          (await transcript()).messages.some((each) => each.number >= number),
        );
      }
    };
    const from = ((await java()).messages.at(-1)?.number ?? 0) + 5;
    const to = from + 20;
    await allGet(from - 3);

    try {
      await timed(async () => {
        await allGet(from + 3);
        await beginsWord();
        await studio.kill(t, node);
        await allGet(to + 1);
        const offsets = await Promise.all(all.map(async ({ transcript }) => offsetsMs(await transcript(), from, to)));
        all.forEach(({ name }, i) => void t.diagnostic(`${name}: ${offsets[i]?.join(" ")}`));
        for (const [i, each] of offsets.entries()) {
          const outOfStep = each.filter((ms) => Math.abs(ms) > IN_STEP_MS);
          assert.ok(
            outOfStep.length <= (all[i]?.name === "java" ? 0 : CUTS) &&
              outOfStep.every((ms) => Math.abs(ms) <= AT_A_CUT_MS),
            `${each}`,
          );
        }
      });
    } finally {
      for (const { name, transcript } of all) assertWhole(name, await transcript());
    }
    for (const { transcript } of [lateWebrtc, lateWebsocket]) {
      assert.ok((await transcript()).messages.every(({ atMs, captureMs = Infinity }) => atMs - captureMs > DELAY_MS));
    }
  },
);

timedTest(
  "a delay that is changed while playing repeats no word, loses no caption, and keeps the two in step",
  async (t) => {
    const room = await studio.room();
    await captioner(t, room);
    const change = async (transport: Transport) => {
      const { page, transcript } = await listener(t, room, transport, "cell-1-2", { transport });
      const getsMore = async (count: number) => {
        const from = (await transcript()).messages.length;
        await eventually("captions", async () => (await transcript()).messages.length >= from + count);
        return (await transcript()).messages.at(-1)?.number ?? 0;
      };
      await getsMore(3);
      for (const delayMs of [600, 2200, 1000]) {
        const before = await page.evaluate((ms) => {
          Object.assign(probe.listener ?? {}, { delayMs: ms });
          return { words: probe.transcript.wordsMs.length, captions: probe.transcript.messages.length };
        }, delayMs);
        const last = await timed(async () => {
          const last = await getsMore(7);
          const outMs = offsetsMs(await transcript(), last - 4, last - 1).map(Math.abs);
          const [, middleMs = Infinity, mostMs = Infinity] = outMs.sort((a, b) => a - b);
          assert.ok(
            middleMs <= IN_STEP_MS && mostMs <= AT_A_CUT_MS,
            `${transport} at ${delayMs} is out by ${outMs} ms`,
          );
          return transcript();
        });
        // A word that the change cuts in two begins twice, and the last may be just ahead of its caption.
        assert.ok(
          last.wordsMs.length - before.words <= last.messages.length - before.captions + 2,
          "a word was repeated",
        );
        const { atMs = 0, captureMs = 0 } = last.messages.at(-1) ?? {};
        assert.ok(atMs - captureMs > delayMs);
        assertWhole(transport, last);
      }
    };
    await Promise.all([change("webrtc"), change("websocket")]);
  },
);

test("a browser caster's messages all arrive though one of its servers is killed, and stop with its floor", async (t) => {
  const room = await studio.room();
  const fan = await listener(t, room, "fan", "cell-1-2", {});
  const caster: Page = await studio.page(t);
  const options = { url: await cluster.url("cell-1-1"), token: await cluster.token(room, "ana", "speaker") };
  await caster.evaluate((given) => probe.speakTone(440, given), options);
  const server = await eventually("two ways", () =>
    caster.evaluate(() => probe.speaker?.status?.standby && probe.speaker.status.onAir && probe.speaker.status.server),
  );
  assert.ok(server);

  const sending = caster.evaluate(async () => {
    const results = [];
    for (let i = 1; i <= 20; i++) {
      results.push(probe.speaker?.sendMessage("caption", `wörd ${i}`, { captureMs: performance.now() }));
      await new Promise((resolve) => setTimeout(resolve, 100));
    }
    return Promise.all(results);
  });
  await eventually("the first", async () => (await fan.transcript()).messages.length > 2);
  await studio.kill(t, server);

  assert.deepEqual(new Set(await sending), new Set(["accepted"]));
  await eventually("the last", async () => (await fan.transcript()).messages.length >= 20);
  assert.deepEqual(
    (await fan.transcript()).messages.map(({ from, text }) => `${from}: ${text}`),
    Array.from({ length: 20 }, (_, i) => `ana: wörd ${i + 1}`),
  );

  await cluster.run("floor", "revoke", room);
  assert.equal(await caster.evaluate(() => probe.speaker?.sendMessage("caption", "too late")), "no_floor");
});

test("the room page shows captions, values and reactions as text, and has a hand and a delay", async (t) => {
  const markup = "<img src=x onerror=alert(1)><b>Goal!</b>";
  const room = await studio.room("--reactions=clap,<u>wow");
  await cluster.run("message", "send", room, "score", "<i>2–1</i>", "--retain");
  const link = `${await cluster.url("cell-1-1")}/#token=${await cluster.token(room, "guest")}`;
  const zoe = await Visitor.open(t, studio.browser, link, "Zoë");
  await zoe.press("Listen");
  await zoe.sees(/score\s+<i>2–1<\/i>[\s\S]*Listeners\s+1/);

  await cluster.run("message", "send", room, "caption", markup);
  await zoe.sees(new RegExp(markup.replace(/[()]/g, "\\$&")));

  for (let i = 0; i < 3; i++) await zoe.page.getByRole("button", { name: /^<u>wow/ }).click();
  await zoe.sees(/clap 0\s+<u>wow 3/);
  assert.equal(await zoe.page.locator("main img, main b, main i, main u").count(), 0);

  const caster = await studio.page(t);
  const access = { url: await cluster.url("cell-1-2"), token: await cluster.token(room, "ana", "speaker") };
  await caster.evaluate((given) => probe.speakTone(440, given), access);
  await eventually("the air", () => caster.evaluate(() => probe.speaker?.status?.onAir));
  await caster.evaluate(() => probe.speaker?.sendMessage("score", "9–9", { retain: true }));
  await zoe.sees(/score\s+<i>2–1<\/i>\s+score \(ana\)\s+9–9/);
  await cluster.run("floor", "revoke", room);
  await zoe.sees(/score\s+<i>2–1<\/i>\s+clap/);

  await zoe.press("Raise your hand");
  await eventually("the hand", async () => (await cluster.run("room", "hands", room)).includes("Zoë"));
  await cluster.run("room", "lower-hands", room);
  await zoe.sees(/Raise your hand\s+Your hand was lowered/);

  await zoe.page.getByLabel("Delay").fill("60");
  await cluster.run("message", "send", room, "score", "3–1", "--retain");
  await cluster.run("room", "end", room);
  await zoe.sees(/score\s+<i>2–1[\s\S]*60 s[\s\S]*Connected[\s\S]*Path\s+–/);
  await zoe.page.getByLabel("Delay").fill("0");
  await zoe.sees(/The show is over/);
  assert.equal(await zoe.page.locator("#values dd").textContent(), "3–1");
});
