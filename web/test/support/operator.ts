import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./cluster.js";
import type { Studio } from "./studio.js";

/** A small laptop's. */
const SCREEN = { width: 1366, height: 700 };

/** The browser does not know the cluster's own certificate authority. */
export async function openConsole(t: TestContext, studio: Studio, token: string): Promise<Page> {
  const page = await studio.browser.newPage({ ignoreHTTPSErrors: true, viewport: SCREEN });
  t.after(() => page.close());
  await page.goto(`https://127.0.0.1:${(await studio.cluster.port("core-2")) + 2}/`);
  await page.getByLabel("Token").fill(token);
  await press(page, "Log in");
  return page;
}

export function press(page: Page, name: string): Promise<void> {
  return page.getByRole("button", { name, exact: true }).click();
}

/** Waits for a text, which must need no scrolling. */
export async function onScreen(page: Page, selector: string, text: string | RegExp): Promise<void> {
  const found = page.locator(selector).getByText(text);
  await found.waitFor();
  // A line that a refresh replaces at that moment has no box.
  const box = await eventually(`the place of ${text}`, () => found.boundingBox());
  assert.ok(box.y >= 0 && box.y + box.height <= SCREEN.height, `${text} is out of view`);
}

export async function diagnosis(page: Page, room: string, participant: string, expected: RegExp): Promise<string> {
  // Behind a dialog that still waits for its answer, a field takes no text, and filling it does not wait.
  await page.locator("dialog[open]").waitFor({ state: "hidden" });
  await page.getByLabel("Room", { exact: true }).fill(room);
  await page.getByLabel("Participant").fill(participant);
  await press(page, "Check");
  return findings(page, expected);
}

export function findings(page: Page, expected: RegExp): Promise<string> {
  return eventually(`a diagnosis like ${expected}`, async () => {
    await page.locator("#findings tbody tr").first().waitFor();
    const text = await page.locator("#findings").innerText();
    return expected.test(text) ? text : undefined;
  });
}
