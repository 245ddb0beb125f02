import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { after, before, test } from "node:test";
import { promisify } from "node:util";
import { sleep } from "./support/cluster.js";
import { openConsole, press } from "./support/operator.js";
import { Studio } from "./support/studio.js";

let studio: Studio;

before(async () => {
  studio = await Studio.open(2, "--cells=1", "--recorders=2");
});

after(() => studio.close());

test("an operator records a browser's speech from the console, and is shown a dead recorder and the file", async (t) => {
  const { cluster } = studio;
  const room = "<img src=x> 50%/1";
  await cluster.run("room", "create", room);
  await cluster.run("floor", "grant", room, "ana");
  await studio.cast(t, room, "ana", "cell-1-1");
  const page = await openConsole(t, studio, await cluster.run("token", "--role", "admin"));
  const row = page.locator("#recordings tr", { hasText: room });

  await press(page, `Record ${room}`);
  await press(page, "Confirm");
  await row.getByText("recording", { exact: true }).waitFor();
  await sleep(2000);
  await cluster.signal("recorder-1", "SIGKILL");
  await row.getByText("recorder-1 is down").waitFor();
  await press(page, `Stop recording ${room}`);
  await press(page, "Confirm");

  const audio = await row.getByText(/\.opus$/).innerText();
  const index = JSON.parse(await readFile(audio.replace(/opus$/, "json"), "utf8"));
  assert.equal(index.room, room);
  assert.equal(index.speech[0].speaker, "ana");
  await row.getByText(index.file.whole ? /^whole/ : /^not whole/).waitFor();
  const measure = ["-xerror", "-i", audio, "-af", "volumedetect", "-f", "null", "-"];
  const { stderr } = await promisify(execFile)(process.env.FFMPEG ?? "ffmpeg", measure);
  assert.ok(Number(/max_volume: (\S+)/.exec(stderr)?.[1]) > -30, stderr);
});
