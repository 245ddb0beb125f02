import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./support/cluster.js";
import { refuseOffers } from "./support/offers.js";
import { Studio } from "./support/studio.js";

const NODE = "cell-1-1";

let studio: Studio;

before(async () => {
  studio = await Studio.open(2, "--cells=1");
});

after(() => studio.close());

async function access(room: string) {
  return { url: await studio.cluster.url(NODE), token: await studio.cluster.token(room, "fan") };
}

function playsBy(page: Page, transport: string): Promise<unknown> {
  const plays = (by: string) => probe.listener?.status && probe.listener.transport === by;
  return eventually(transport, () => page.evaluate(plays, transport));
}

test("a listener joins and leaves on one connection", async (t) => {
  const room = await studio.room();
  await studio.cast(t, room, "ana", NODE);
  const page = await studio.page(t);
  const called: string[] = [];
  page.on("request", (request) => request.url().includes("/v1/") && called.push(request.url()));
  page.on("websocket", (socket) => called.push(new URL(socket.url()).pathname));
  const players = () => studio.cluster.metric(NODE, /whep_players/);

  await page.evaluate((options) => probe.listen(options), await access(room));
  await playsBy(page, "webrtc");
  await studio.hears(page, "ana");
  assert.equal(await players(), 1);
  await page.evaluate(() => {
    RTCPeerConnection.prototype.close = () => {}; // or DTLS would say goodbye too
    probe.listener?.close();
  });

  await eventually("the seat to be free", async () => (await players()) === 0);
  assert.deepEqual([...new Set(called)], ["/v1/play"]);
});

test("tries that reach no server make no peer connection", async (t) => {
  const page = await studio.page(t);
  const options = await access(await studio.room());
  const refusalsLeft = await refuseOffers(page, options.url, 4);
  const made = await page.evaluateHandle(() => {
    const peers: RTCPeerConnection[] = [];
    globalThis.RTCPeerConnection = class extends RTCPeerConnection {
      constructor(configuration?: RTCConfiguration) {
        super(configuration);
        peers.push(this);
      }
    };
    return peers;
  });

  await page.evaluate((given) => probe.listen(given), options);
  await playsBy(page, "webrtc");

  assert.deepEqual([await refusalsLeft(), await made.evaluate((peers) => peers.length)], [0, 1]);
});

test("what a proxy answers in the relay's place ends no listener", async (t) => {
  const statuses = [429, 408, 404, 200];
  const nodePort = await studio.cluster.port(NODE);
  const page = "<html>Not now</html>";
  const proxy = createServer((client) => {
    client.on("error", () => {});
    client.once("data", (request) => {
      const status = request.includes("/v1/play") && statuses.shift();
      if (status) return void client.end(`HTTP/1.1 ${status} No\r\nContent-Length: ${page.length}\r\n\r\n${page}`);
      const node = connect(nodePort, "127.0.0.1").on("error", () => client.destroy());
      node.write(request);
      client.pipe(node).pipe(client);
    });
  }).listen(0, "127.0.0.1");
  t.after(() => void proxy.close());
  await once(proxy, "listening");
  const url = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;

  await studio.listenAt(await studio.page(t), NODE, { ...(await access(await studio.room())), url });

  assert.deepEqual(statuses, []);
});

test("a page that has used up its peer connections listens by WebSocket", async (t) => {
  const room = await studio.room();
  await studio.cast(t, room, "ana", NODE);
  const page = await studio.page(t);
  const kept = await page.evaluateHandle(() => {
    const peers: RTCPeerConnection[] = [];
    try {
      while (peers.length < 2000) peers.push(new RTCPeerConnection());
    } catch {}
    return peers;
  });
  assert.ok((await kept.evaluate((peers) => peers.length)) < 2000, "the browser has a limit");

  await page.evaluate((options) => probe.listen(options), await access(room));
  await playsBy(page, "websocket");
  await studio.hears(page, "ana");

  assert.deepEqual(await page.evaluate(() => probe.states), ["connecting", "connected"]);
  assert.equal(await page.evaluate(() => probe.listener?.udpBlocked), false);
});

test("a listener hears the last of 600 quick changes of room", async (t) => {
  const [quiet, live] = [await studio.room(), await studio.room()];
  await studio.cast(t, live, "ana", NODE);
  const page = await studio.page(t);
  const tokens = await Promise.all(Array.from({ length: 600 }, (_, i) => studio.cluster.token(quiet, `fan ${i}`)));
  await page.evaluate((options) => probe.listen(options), await access(quiet));

  await page.evaluate(
    async (all) => {
      for (const token of all) {
        probe.changeRoom(token);
        await new Promise((resolve) => setTimeout(resolve, 5));
      }
    },
    [...tokens, (await access(live)).token],
  );
  const changedMs = performance.now();
  await eventually("the last room", () => page.evaluate((room) => probe.listener?.status?.room === room, live));
  t.diagnostic(`it was connected after ${Math.round(performance.now() - changedMs)} ms`);

  await studio.hears(page, "ana");
});

test("an unusable offer and a bad token are refused in words", async (t) => {
  const page = await studio.page(t);
  const { url, token } = await access(await studio.room());
  const refusal = (token: string, direction: RTCRtpTransceiverDirection | "no offer") =>
    page.evaluate(
      async ({ url, token, direction }) => {
        const peer = new RTCPeerConnection();
        if (direction !== "no offer") peer.addTransceiver("audio", { direction });
        const { sdp } = await peer.createOffer();
        const socket = new WebSocket(`${url.replace("http", "ws")}/v1/play`);
        socket.onopen = () => socket.send(direction === "no offer" ? token : `${token}\n${sdp}`);
        return new Promise((resolve) => {
          socket.onmessage = ({ data }) => resolve(JSON.parse(data).reason);
        });
      },
      { url, token, direction },
    );

  assert.equal(await refusal(token, "no offer"), "bad_request");
  assert.equal(await refusal(token, "sendonly"), "bad_request");
  assert.equal(await refusal("forged", "recvonly"), "bad_token");
});
