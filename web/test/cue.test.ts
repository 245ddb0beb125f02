import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, before, type TestContext, test } from "node:test";
import { type Cluster, eventually, sleep } from "./support/cluster.js";
import { Ear } from "./support/ear.js";
import { Studio } from "./support/studio.js";
import { timed, timedTest } from "./support/timed.js";
import { Visitor } from "./support/visitor.js";

let studio: Studio;
let cluster: Cluster;
let admin: string;

before(async () => {
  studio = await Studio.open(2, "--cells=1");
  cluster = studio.cluster;
  admin = await cluster.run("token", "--role", "admin");
});

after(() => studio.close());

/** Ann is on air, and Bo listens. */
async function show(t: TestContext) {
  const room = await studio.room();
  const link = `${await cluster.url("cell-1-1")}/#token=${await cluster.token(room, "guest", "speaker")}`;
  const arrive = async (name: string, button: string) => {
    const visitor = await Visitor.open(t, studio.browser, link, name);
    await visitor.press(button);
    return Object.assign(visitor, {
      id: await eventually("a name", () => visitor.page.locator("#identity").textContent()),
    });
  };
  const [ann, bo] = [await arrive("Ann", "Take the floor"), await arrive("Bo", "Listen")];
  await ann.sees(/You are on air/);
  await bo.sees(/Ann\s+has the floor/);
  return { room, ann, bo, grant: await granter(t, room) };
}

/** The floor and the stage are changed by HTTP, since a command may take longer than a cue. */
async function putter(t: TestContext, room: string) {
  const context = await studio.browser.newContext({ ignoreHTTPSErrors: true });
  t.after(() => context.close());
  const url = `https://127.0.0.1:${(await cluster.port("core-1")) + 2}/v1/rooms/${room}`;
  return async (path: string, data: object) => {
    // As the API asks of a backend, a call that gets 503 is sent again under its key.
    const headers = { Authorization: `Bearer ${admin}`, "Idempotency-Key": randomUUID() };
    const answer = await eventually(`a change of the ${path}`, async () => {
      const response = await context.request.put(`${url}/${path}`, { headers, data });
      return response.status() === 503 ? undefined : response;
    });
    assert.ok(answer.ok(), await answer.text());
  };
}

async function granter(t: TestContext, room: string) {
  const put = await putter(t, room);
  return (speaker: string, cue_ms = 0) => put("floor", { speaker, cue_ms });
}

timedTest("a holder whose cue is called off stays on air", async (t) => {
  const { room, ann, bo, grant } = await show(t);
  await timed(async () => {
    await grant(bo.id, 5000);
    await ann.sees(/on air for \d s more/);

    await grant(ann.id);
  });

  await (await Ear.at(t, studio, room, "cell-1-2")).hearsMore(100);
  assert.ok(await ann.hasOpenMicrophone());
});

timedTest("so does a speaker that is bound to the grant from before the cue", async (t) => {
  const room = await studio.room();
  const [page, grant] = [await studio.page(t), await granter(t, room)];
  const options = { url: await cluster.url("cell-1-1"), token: await cluster.token(room, "ana", "speaker") };
  await page.evaluate((given) => probe.speak({ ...given, grant: "next" }), options);
  const ear = await Ear.at(t, studio, room, "cell-1-2");
  await ear.hearsMore(10);
  await timed(async () => {
    await grant("bo", 5000);

    await grant("ana");
  });

  await ear.hearsMore(100);
  await eventually("ana to be on air", () => page.evaluate(() => probe.speaker?.status?.onAir));
});

timedTest("a holder whose cue is called off is never told that it is off air", async (t) => {
  const { ann, bo, grant } = await show(t);
  const headlines = await ann.recordHeadlines();
  for (let round = 0; round < 4; round++) {
    await timed(async () => {
      await grant(bo.id, 5000);
      await ann.sees(/on air for \d s more/);
      await grant(ann.id);
      await ann.sees(/You are on air(?! for)/);
      await sleep(1000);
      assert.doesNotMatch(await headlines(), /not on air|Waiting/);
    });
  }
});

timedTest("a cued visitor who takes the floor and leaves it again does not cut the holder off", async (t) => {
  const { room, ann, bo, grant } = await show(t);
  await timed(async () => {
    await grant(bo.id, 5000);
    await bo.sees(/You get the floor in \d s.*press Take the floor/s);
    await bo.press("Take the floor");
    await bo.sees(/You go on air in \d s/);
    await bo.press("Leave the floor");
    await bo.sees(/Ann\s+has the floor(?! for)/);
  });

  await (await Ear.at(t, studio, room, "cell-1-2")).hearsMore(100);
  assert.ok(await ann.hasOpenMicrophone());
});

test("a voice that reloads its page keeps its place on the stage", async (t) => {
  const { room, ann, bo } = await show(t);
  await (await putter(t, room))("stage", { voices: [{ participant: ann.id }, { participant: bo.id }] });
  await bo.sees(/You are wanted on air/);
  await bo.page.reload();

  await bo.press("Take the floor");

  await bo.sees(/You are on air/);
});

timedTest("a speaker who also listens stays muted until their last words have been played", async (t) => {
  const { ann } = await show(t);
  const player = await ann.page.evaluateHandle(() => {
    const all: HTMLAudioElement[] = [];
    window.Audio = class extends Audio {
      constructor() {
        super();
        all.push(this);
      }
    };
    return all;
  });
  await ann.press("Listen");
  await ann.sees(/\d+ ms/);

  await timed(async () => {
    const mutedMs = await player.evaluate(async ([audio]) => {
      const leftMs = performance.now();
      document.getElementById("speak")?.click();
      while (audio?.muted) await new Promise((resolve) => setTimeout(resolve, 10));
      return performance.now() - leftMs;
    });
    assert.ok(mutedMs >= 400, `it was muted for ${mutedMs} ms`);
  });
});

timedTest("a listener who is cued sees a countdown, and Take the floor does not cut that short", async (t) => {
  const { ann, bo, grant } = await show(t);
  await timed(async () => {
    await grant(bo.id, 5000);
    await bo.sees(/You get the floor in \d s/);

    await bo.press("Take the floor");

    await ann.sees(/on air for 1 s more/);
  });
  await bo.sees(/You are on air/);
});

timedTest("during a cue, listeners are shown who is heard", async (t) => {
  const { bo, grant } = await show(t);
  await timed(async () => {
    await grant("cy", 5000);

    await bo.sees(/Ann\s+has the floor for \d s more/);
  });
});

timedTest("so is one who joins during the cue", async (t) => {
  const { bo, grant } = await show(t);
  await bo.page.reload();
  await timed(async () => {
    await grant("cy", 5000);

    await bo.press("Listen");

    await bo.sees(/Ann\s+has the floor for \d s more/, 5000);
  });
});

timedTest("a stage that follows a cue shows the holder as talking, and no voice of an earlier stage", async (t) => {
  const room = await studio.room();
  const page = await studio.page(t);
  const options = { url: await cluster.url("cell-1-1"), token: await cluster.token(room, "fan") };
  await page.evaluate((given) => probe.listen(given), options);
  await studio.cast(t, room, "ben", "cell-1-1");
  await cluster.run("stage", room, "ana");
  const hum = studio.ana.sendHum(options.url, await cluster.token(room, "ana", "speaker"));
  t.after(() => hum.kill("SIGKILL"));
  await eventually("ana to be talking", () => page.evaluate(() => probe.talkers.includes("ana")));
  await cluster.run("floor", "grant", room, "ben");
  hum.kill("SIGKILL");
  await sleep(1000); // until the last of the hum is too old to be mixed
  const put = await putter(t, room);
  await timed(async () => {
    await put("floor", { speaker: "ana", cue_ms: 5000 });
    await page.evaluate(() => probe.talkers.splice(0));

    await put("stage", { voices: [{ participant: "ana" }, { participant: "ben" }] });

    await eventually("ben to be talking", () => page.evaluate(() => probe.talkers.includes("ben")));
    assert.equal(await page.evaluate(() => probe.talkers[0]), "ben");
    assert.doesNotMatch(await page.evaluate(() => probe.talkers.join()), /ana/);
  });
});

test("the news of a lost floor goes when the floor changes again", async (t) => {
  const { ann, grant } = await show(t);
  await ann.press("Listen");
  await grant("cy");
  await ann.sees(/“cy” has the floor now/);

  await grant("di");

  await ann.sees(/di\s+(has the floor|\(not connected)/);
  assert.doesNotMatch(await ann.text(), /has the floor now/);
});

test("Take the floor does not end a stage", async (t) => {
  const { room, bo } = await show(t);
  await cluster.run("stage", room, "cy", "di");

  await bo.press("Take the floor");

  await bo.sees(/A stage has the floor/);
  await bo.sees(/cy, di/);

  await cluster.run("floor", "revoke", room);

  await bo.sees(/Nobody/);
  assert.doesNotMatch(await bo.text(), /A stage has the floor/);
});

test("a room that ends while the microphone's prompt is open is said to have ended", async (t) => {
  const { room, bo } = await show(t);
  await bo.press("Stop listening");
  const allow = await bo.holdPrompt();
  await bo.press("Take the floor");
  await bo.isPrompted();
  await cluster.run("room", "end", room);

  await allow();

  await bo.sees(/The room has ended/);
});
