import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { launch, NO_UDP } from "./support/browser.js";
import { type Cluster, eventually } from "./support/cluster.js";
import { reverseProxy } from "./support/nginx.js";
import { Studio } from "./support/studio.js";
import { Visitor } from "./support/visitor.js";

let studio: Studio;
let cluster: Cluster;

before(async () => {
  studio = await Studio.open(4); // the fourth of a cell is in no replica group, so it can simply move
  cluster = studio.cluster;
});

after(() => studio.close());

async function editClusterFile(change: (text: string) => string): Promise<void> {
  const file = join(cluster.dir, "cluster.toml");
  await writeFile(file, change(await readFile(file, "utf8")));
}

async function serversNamedBy(node: string): Promise<string[]> {
  return (await fetch(`${await cluster.url(node)}/v1/servers`)).json();
}

for (const [transport, flags] of [
  ["WebRTC", []],
  ["WebSocket", [NO_UDP]],
] as const) {
  test(`under nginx's path prefix, the page speaks and listens by ${transport}, and calls nothing else`, async (t) => {
    const proxy = await reverseProxy(t, cluster.dir, { "/live/": `${await cluster.url("cell-2-3")}/` });
    const link = `${proxy}/live/#token=${await cluster.token(await studio.room(), "guest", "speaker")}`;
    const browser = await launch(studio.ben.file, ...flags);
    const [zoe, fan] = [await Visitor.open(t, browser, link, "Zoë"), await Visitor.open(t, browser, link)];
    t.after(() => browser.close());
    const [byZoe = [], byFan = []] = [zoe, fan].map(({ page }) => {
      const called: string[] = [];
      page.on("request", (request) => called.push(request.url()));
      page.on("websocket", (socket) => called.push(socket.url().replace("ws", "http")));
      return called;
    });

    await zoe.press("Take the floor");
    await fan.listensAt("cell-2-3", () => byFan.splice(0));
    await fan.sees(new RegExp(`Zoë[^]*${transport} to cell-2-3`));
    await fan.hearsSpeech();
    assert.deepEqual(
      [...byZoe, ...byFan].filter((url) => url.startsWith("http") && !url.startsWith(`${proxy}/live/`)),
      [],
    );
  });
}

test("behind a load balancer, a session is followed and ended at its own node", async (t) => {
  const [owner, other] = [await cluster.url("cell-2-3"), await cluster.url("cell-1-3")];
  const url = await reverseProxy(t, cluster.dir, {
    "/v1/whep": owner,
    "/v1/whip": owner,
    "/v1/play": owner,
    "/v1/": other,
  });
  const room = await studio.room();
  const page = await studio.page(t);
  await studio.listenAt(page, "cell-2-3", { url, token: await cluster.token(room, "fan") });
  assert.deepEqual(await page.evaluate(() => probe.states), ["connected"]);
  const speaker = { url, token: await cluster.token(room, "ana", "speaker"), transport: "webrtc" as const };
  await page.evaluate((options) => probe.speak(options), speaker);
  await eventually("a speaker's status", () => page.evaluate(() => probe.speaker?.status?.server === "cell-2-3"));

  const stock = await studio.page(t);
  const token = await cluster.token(room, "stock");
  const session = await stock.evaluate((given) => probe.playStock(given.url, given.token, true), { url, token });
  const remove = () => stock.evaluate(async (at) => (await fetch(at, { method: "DELETE" })).status, session);
  assert.deepEqual([await remove(), await remove()], [200, 404]);
});

test("players are sent on to where a node is now, and to its public URL", async (t) => {
  const room = await studio.room("--cells=cell-2");
  await studio.cast(t, room, "ana", "cell-1-1");
  const movers = ["cell-2-1", "cell-2-2", "cell-2-3", "cell-2-4"];
  const entrance = await cluster.url("cell-1-1");
  const sentOn = async (participant: string) => {
    const page = await studio.page(t);
    const given = { url: entrance, token: await cluster.token(room, participant) };
    const session = await page.evaluate(({ url, token }) => probe.playStock(url, token), given);
    await studio.hears(page, "ana");
    return session;
  };

  const routes = await Promise.all(movers.map(async (node) => [`/${node}/`, `${await cluster.url(node)}/`]));
  const proxy = await reverseProxy(t, cluster.dir, Object.fromEntries(routes));
  await editClusterFile((text) => text.replace(/name = .(cell-2-\d)./g, `$&\npublic_url = "${proxy}/$1/"`));
  await eventually("the new URLs", async () => (await serversNamedBy("cell-1-1")).includes(`${proxy}/cell-2-4`));
  assert.match(await sentOn("fan"), new RegExp(`^${proxy}/cell-2-\\d/v1/sessions/`));

  const before = await cluster.url("cell-2-4");
  await cluster.signal("cell-2-4", "SIGKILL");
  const after = before.replace("127.0.0.1", "127.0.0.2");
  await editClusterFile((text) => text.replace(/public_url.*\n/g, "").replace(before.slice(7), after.slice(7)));
  await cluster.run("keys", "issue");
  await cluster.run("cluster", "add-node", "cell-2-4");
  await cluster.run("up");
  await eventually("the new address", async () => (await serversNamedBy("cell-1-1")).includes(after));
  assert.ok(!(await serversNamedBy("cell-1-1")).includes(before));
  assert.equal((await fetch(`${after}/v1/servers`)).status, 200);
});
