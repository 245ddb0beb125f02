import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import { eventually, sleep } from "./support/cluster.js";
import { Studio } from "./support/studio.js";
import { TcpProxy } from "./support/tcp-proxy.js";
import { timed, timedTest } from "./support/timed.js";
import { Visitor } from "./support/visitor.js";

const ON_AIR = /You are on air/;
const NODE = "cell-1-1";

let studio: Studio;

before(async () => {
  studio = await Studio.open(2);
});

after(() => studio.close());

/** Opens the same new room for each name. */
async function room(t: TestContext): Promise<(name: string, proxy?: string) => Promise<Visitor>> {
  const token = await studio.cluster.token(await studio.room(), "guest", "speaker");
  const direct = await studio.cluster.url(NODE);
  return async (name, proxy) => {
    const visitor = await Visitor.open(t, studio.browser, `${proxy ?? direct}/#token=${token}`, name);
    if (proxy) await visitor.reachesNoOtherServer();
    return visitor;
  };
}

async function onAir(visitor: Visitor): Promise<Visitor> {
  await visitor.press("Take the floor");
  await visitor.sees(ON_AIR);
  return visitor;
}

async function leaveAndComeBack({ page }: Visitor): Promise<void> {
  await page.evaluate(() => addEventListener("pageshow", () => document.body.classList.add("restored")));
  await page.goto(`${await studio.cluster.url(NODE)}/v1/servers`);
  await page.goBack({ waitUntil: "commit" });
  const restored = () => page.evaluate(() => document.body.classList.contains("restored")).catch(() => false);
  await eventually("the page from the browser's cache", restored);
}

/** A press that starts something shows at once. */
async function assertIdle(visitor: Visitor): Promise<void> {
  assert.match(await visitor.text(), /Press Listen.*Take the floor.*Not connected/s);
  assert.equal(await visitor.hasOpenMicrophone(), false);
}

test("a speaker who is heard while the page is cut off is told so, and is not kept on air for long", async (t) => {
  const visit = await room(t);
  const proxy = await TcpProxy.open(t, await studio.cluster.port(NODE));
  const [zoe, fan] = [await onAir(await visit("Zoë", proxy.url)), await visit("Fan")];
  proxy.cut();
  await zoe.sees(/Reconnecting/);
  assert.match(await zoe.text(), /You may be on air.*Your microphone is open/s);
  await fan.press("Listen");
  await fan.hearsSpeech();

  await zoe.sees(/connection was lost, so your microphone is off/, 30_000);
  await assertIdle(zoe);
  proxy.mend();
  await onAir(zoe);
});

test("a speaker whose device has slept does not wake up on air", async (t) => {
  const proxy = await TcpProxy.open(t, await studio.cluster.port(NODE));
  const zoe = await onAir(await (await room(t))("Zoë", proxy.url));
  proxy.cut();
  await zoe.sees(/Reconnecting/);
  await zoe.page.evaluate(() => {
    const now = Date.now;
    Date.now = () => now() + 3_600_000;
  });
  await zoe.sees(/your microphone is off/, 10_000);
  await assertIdle(zoe);
});

test("a speaker who goes to another page and comes back is off air, and is shown so", async (t) => {
  const zoe = await onAir(await (await room(t))("Zoë"));
  await leaveAndComeBack(zoe);
  await assertIdle(zoe);
});

test("a press from before the page was left opens no microphone afterwards", async (t) => {
  const zoe = await (await room(t))("Zoë");
  const answer = await zoe.holdPrompt();
  await zoe.press("Take the floor");
  await zoe.isPrompted();
  await leaveAndComeBack(zoe);
  await answer();
  await zoe.sees(/Not connected/);
  await assertIdle(zoe);
});

test("neither a double click nor a held key on Leave the floor takes it again", async (t) => {
  const zoe = await onAir(await (await room(t))("Zoë"));
  const button = zoe.page.getByRole("button", { name: /the floor/ });
  await button.click();
  await button.dispatchEvent("click", { detail: 2 });
  await assertIdle(zoe);

  await onAir(zoe);
  await button.click({ trial: true }); // waits until it takes presses again
  await zoe.page.keyboard.down("Enter");
  await zoe.page.keyboard.down("Enter");
  await assertIdle(zoe);
});

timedTest("a second press that follows within 300 ms does not stop what the first has started", async (t) => {
  const visit = await room(t);
  for (const apartMs of [60, 300]) {
    const zoe = await visit("Zoë");
    await timed(async () => {
      for (const button of ["#listen", "#speak"]) {
        await zoe.page.locator(button).evaluate(async (element: HTMLElement, ms) => {
          element.click();
          await new Promise((resolve) => setTimeout(resolve, ms));
          element.click();
        }, apartMs);
      }
      await zoe.sees(/You are on air.*Stop listening.*Leave the floor/s, 10_000);
    });
  }
});

timedTest(
  "a press that was meant to leave the floor does not take it back, and the button stays in place",
  async (t) => {
    const visit = await room(t);
    const [zoe, max] = [await onAir(await visit("Zoë")), await visit("Max")];
    const place = () => zoe.page.locator("#speak").boundingBox();
    const before = await place();
    await timed(async () => {
      await max.press("Take the floor");
      await zoe.sees(/has the floor now/);
      await sleep(500);
      await zoe.page.keyboard.press("Space");

      await assertIdle(zoe);
    });
    assert.deepEqual(await place(), before);
    await max.sees(ON_AIR);
  },
);

timedTest(
  "in a hand-off, the old speaker and the listeners are told the new name at once, and nothing else",
  async (t) => {
    const visit = await room(t);
    const [zoe, fan] = [await onAir(await visit("Zoë")), await visit("Fan")];
    await fan.press("Listen");
    await fan.sees(/Zoë/);
    const max = await visit("Max");
    const [byZoe, byFan] = [await zoe.recordHeadlines(), await fan.recordHeadlines()];

    await timed(async () => {
      await onAir(max);

      assert.match(await fan.text(), /Max/);
      assert.match(await zoe.text(), /“Max” has the floor now/);
      await fan.sees(/Max\s+has the floor/);
      assert.doesNotMatch(await byZoe(), /Waiting/);
      assert.doesNotMatch(await byFan(), /Nobody|not connected/);
    });
  },
);

test("a speaker who is named like a message of the page is plainly a name", async (t) => {
  const visit = await room(t);
  await onAir(await visit("You are on air"));
  const fan = await visit("Fan");
  await fan.press("Listen");
  await fan.sees(/You are on air\s+has the floor/, 5000);
});

test("Listen works while the browser asks about the microphone", async (t) => {
  const zoe = await (await room(t))("Zoë");
  await zoe.holdPrompt();
  await zoe.press("Take the floor");
  await zoe.isPrompted();
  await zoe.sees(/browser is asking whether this page may use the microphone/);
  await zoe.press("Listen");
  await zoe.sees(/Stop listening.*Connected/s);
});

test("listeners are told that the speaker's tab is gone", async (t) => {
  const visit = await room(t);
  const [zoe, fan] = [await onAir(await visit("Zoë")), await visit("Fan")];
  await fan.press("Listen");
  await fan.hearsSpeech();
  await zoe.crash();
  await fan.sees(/Zoë\s+\(not connected\)/, 45_000);
});

test("a listener who still hears is not told that no server can take it", async (t) => {
  const visit = await room(t);
  const proxy = await TcpProxy.open(t, await studio.cluster.port(NODE));
  await onAir(await visit("Zoë"));
  const fan = await visit("Fan", proxy.url);
  await fan.listensAt(NODE);
  await fan.hearsSpeech();
  proxy.cut();
  await fan.sees(/You still hear the room.*Reconnecting/s);
});

test("somebody who leaves before learning of their grant does not keep the floor", async (t) => {
  const visit = await room(t);
  const [max, fan] = [await visit("Max"), await visit("Fan")];
  await fan.press("Listen");
  await max.speaksOnlyByWebRtc();
  await max.page.route(/v1\/whip/, () => {});
  await max.page.route(/demo\/floor(?!\?release)/, (route) =>
    route
      .fetch()
      .then(() => route.abort())
      .catch(() => {}),
  );
  await max.press("Take the floor");
  await fan.sees(/Max/);
  await max.press("Leave the floor");
  await fan.sees(/Nobody/);
});

test("somebody who takes the floor while the registry has no majority gets it afterwards", async (t) => {
  const max = await (await room(t))("Max");
  const signal = (name: NodeJS.Signals) => Promise.all(["core-2", "core-3"].map((n) => studio.cluster.signal(n, name)));
  t.after(() => signal("SIGCONT"));
  await max.page.route(/demo\/floor/, (route) => signal("SIGSTOP").then(() => route.continue()), { times: 1 });
  const [answer] = await Promise.all([max.page.waitForResponse(/demo\/floor/), max.press("Take the floor")]);
  assert.ok(!answer.ok());
  await signal("SIGCONT");
  await max.sees(ON_AIR, 40_000);
});

timedTest("a holder sees the countdown of a cued hand-off, and loses the floor at its end", async (t) => {
  const name = await studio.room();
  const token = await studio.cluster.token(name, "guest", "speaker");
  const page = `${await studio.cluster.url(NODE)}/#token=${token}`;
  const zoe = await onAir(await Visitor.open(t, studio.browser, page, "Zoë"));
  await timed(async () => {
    await Promise.all([
      zoe.sees(/You are on air for [1-5] s more/, 40_000),
      studio.cluster.run("floor", "grant", name, "max", "--cue-ms", "5000"),
    ]);
  });
  await zoe.sees(/has the floor now/);
});
