import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import type { Cluster as Told } from "../console/api.js";
import { eventually, WEB } from "./support/cluster.js";
import { refuseOffers } from "./support/offers.js";
import { Studio } from "./support/studio.js";

const PATIENCE_MS = 120_000;

let studio: Studio;

before(async () => {
  studio = await Studio.open(2, "--cells=1");
});

after(() => studio.close());

test("browsers listen on a joined server, and go on elsewhere when it gets SIGTERM", async (t) => {
  const { cluster } = studio;
  const token = join(cluster.dir, "join.token");
  await writeFile(token, await cluster.run("keys", "join-token", "--cell=cell-1"));
  const api = `https://127.0.0.1:${(await cluster.port("core-3")) + 2}`;
  const command = ["node", `--join=${api}`, `--token-file=${token}`, "--cell=cell-1", "--seats=10"];
  const server = spawn(join(WEB, "../stagecast"), command, { stdio: "ignore" });
  t.after(() => server.kill("SIGKILL"));
  const joined = await eventually(
    "a joined server that is ready",
    async () => {
      const { nodes }: Told = JSON.parse(await cluster.run("cluster", "status", "--json"));
      return nodes.find((node) => node.name.startsWith("joined-") && node.drain_by_ms === 0);
    },
    PATIENCE_MS,
  );
  const room = await studio.room();
  await studio.cast(t, room, "ana", "cell-1-1");
  const pages = [];
  for (const [name, transport] of [
    ["prompt", "webrtc"],
    ["late", "webrtc"],
    ["socket", "websocket"],
  ] as const) {
    const page = await studio.page(t);
    const access = { url: `http://${joined.address}`, token: await cluster.token(room, name) };
    await studio.listenAt(page, joined.name, { ...access, transport });
    await studio.hears(page, "ana");
    // A listener waits up to 3 s before it moves, and its server may be gone by then. This one always finds it gone.
    if (name === "late") await refuseOffers(page, access.url);
    pages.push(page);
  }

  const startMs = Date.now();
  server.kill("SIGTERM");

  assert.deepEqual(await once(server, "exit"), [143, null]);
  t.diagnostic(`it stopped after ${Date.now() - startMs} ms`);
  for (const page of pages) {
    await eventually("a seat elsewhere", () => page.evaluate(() => probe.listener?.status?.server?.startsWith("cell")));
    await studio.hears(page, "ana");
    t.diagnostic(`its states were ${JSON.stringify(await page.evaluate(() => probe.states))}`);
  }
});
