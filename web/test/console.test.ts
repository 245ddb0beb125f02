import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import { type Cluster, eventually } from "./support/cluster.js";
import { Studio } from "./support/studio.js";

let studio: Studio;
let cluster: Cluster;

before(async () => {
  studio = await Studio.open();
  cluster = studio.cluster;
});

after(() => studio.close());

/** The browser does not know the cluster's own certificate authority. */
async function logIn(t: TestContext, token: string): Promise<Page> {
  const page = await studio.browser.newPage({ ignoreHTTPSErrors: true, viewport: { width: 1400, height: 1000 } });
  t.after(() => page.close());
  await page.goto(`https://127.0.0.1:${(await cluster.port("core-2")) + 2}/`);
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Log in" }).click();
  return page;
}

async function diagnosis(page: Page, room: string, participant: string, expected: RegExp): Promise<string> {
  await page.getByLabel("Room", { exact: true }).fill(room);
  await page.getByLabel("Participant").fill(participant);
  return eventually(`a diagnosis like ${expected}`, async () => {
    await page.getByRole("button", { name: "Check" }).click();
    await page.locator("#findings tbody tr").first().waitFor();
    const text = await page.locator("#findings").innerText();
    return expected.test(text) ? text : undefined;
  });
}

test("the console shows nothing to anybody but an admin", async (t) => {
  const page = await logIn(t, await cluster.token("final", "fan"));

  await page.getByText("needs a token with the role admin").waitFor();
  assert.equal(await page.locator("#nodes tr").count(), 0);
});

test("the console says why a listener cannot hear, shows names as text, and drains a cell", async (t) => {
  const room = "<img src=x> 決勝 50%/1";
  await cluster.run("room", "create", room);
  const page = await logIn(t, await cluster.run("token", "--role", "admin"));
  await page.locator("#rooms").getByText(room).waitFor();
  await diagnosis(page, room, "fan", /Nobody has the floor[\s\S]*Has not joined/);

  await cluster.run("floor", "grant", room, "ana");
  await diagnosis(page, room, "fan", /has no audio/);

  await studio.cast(t, room, "ana", "cell-1-1");
  const player = await studio.page(t);
  const access = { url: await cluster.url("cell-2-1"), token: await cluster.token(room, "fan") };
  await player.evaluate(({ url, token }) => probe.countFrames(url, token), access);
  assert.match(await diagnosis(page, room, "fan", /^[^✗]*$/), /Seated on cell-2-/);
  const cell = page.locator("#cells tr", { hasText: "cell-2" });
  await cell.getByText(/^1 of/).waitFor();
  await cell.getByText("hearing").waitFor();

  await page.getByRole("button", { name: "Drain cell-2", exact: true }).click();
  await page.getByLabel("Within").fill("1");
  await page.getByRole("button", { name: "Start the drain" }).click();
  await cell.getByText("draining by").waitFor();
  await cell.getByText(/^0 of/).waitFor();
  await page.getByRole("button", { name: "Undrain cell-2", exact: true }).click();
  await page.getByRole("button", { name: "Drain cell-2", exact: true }).waitFor();

  await page.getByRole("button", { name: "Log out" }).click();
  await page.reload();
  assert.ok(await page.getByLabel("Token").isVisible());
});

test("the console shows a dead broker's slot going to the spare", async (t) => {
  const page = await logIn(t, await cluster.run("token", "--role", "admin"));
  await page.locator("#slots").getByText("core-1", { exact: true }).waitFor();

  await studio.kill(t, "core-1");

  await page.locator("#slots").getByText("core-3", { exact: true }).waitFor();
  await page.locator("#nodes tr", { hasText: "core-1" }).getByText("down").waitFor();
});
