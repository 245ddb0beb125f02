import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import type { Cluster } from "./support/cluster.js";
import { diagnosis, onScreen, openConsole, press } from "./support/operator.js";
import { Studio } from "./support/studio.js";

let studio: Studio;
let cluster: Cluster;
let admin: string;

before(async () => {
  studio = await Studio.open(3, "--cells=1", "--seats=2");
  cluster = studio.cluster;
  admin = await cluster.run("token", "--role", "admin");
});

after(() => studio.close());

async function drain(page: Page, name: string): Promise<void> {
  await press(page, `Drain ${name}`);
  await page.getByLabel("Within").fill("0");
  await page.getByLabel("even if it cuts people off").check();
  await press(page, "Start the drain");
}

test("the console counts only seats that a newcomer could take", async (t) => {
  const room = await studio.room();
  const page = await openConsole(t, studio, admin);
  const shows = (seated: string) => page.locator("#cells").getByText(seated, { exact: true }).waitFor();
  await shows("0 of 6");

  await t.test("a cell whose free seats are on a drained server is full", async (t) => {
    await drain(page, "cell-1-1");
    await shows("0 of 4");
    await page.locator("#nodes tr", { hasText: "cell-1-1" }).getByText("0 of 0").waitFor();
    const fans = await studio.page(t);
    for (const [fan, node] of ["cell-1-2", "cell-1-2", "cell-1-3", "cell-1-3"].entries()) {
      const access = { url: await cluster.url(node), token: await cluster.token(room, `fan ${fan}`) };
      await fans.evaluate(({ url, token }) => probe.countFrames(url, token), access);
    }
    await shows("4 of 4");
    await page.locator("#troubles").getByText("Full: cell-1").waitFor();
    await diagnosis(page, room, "latecomer", /Nobody can join, since all 4 seats in the room's cells are taken/);
  });

  await t.test("nobody can join a room whose last open server is dead", async (t) => {
    await drain(page, "cell-1-2");
    await studio.kill(t, "cell-1-3");
    await diagnosis(page, room, "fan 0", /Nobody can join, since every voice server .* is down/);
    await shows("0 of 0");
  });

  await t.test("a drain of the last cell is a fault, in red", async () => {
    await shows("0 of 2");
    assert.doesNotMatch(await page.locator("#troubles").innerText(), /Nobody can join/);
    await drain(page, "cell-1");
    await page.evaluate(() => scrollTo(0, 0));
    await onScreen(page, "#troubles .bad", "Nobody can join");
    await page.locator("#rooms .bad").getByText("nobody can join").waitFor();
  });
});
