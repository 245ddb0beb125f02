import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createSocket, type RemoteInfo } from "node:dgram";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { after, before, type TestContext, test } from "node:test";
import { eventually } from "./support/cluster.js";
import { Studio } from "./support/studio.js";

const NODE = "cell-1-1";

/** The DTLS datagrams that are lost, counted from 1 in each direction. */
interface Losses {
  toNode?: number[];
  fromNode?: number[];
}

let studio: Studio;

before(async () => {
  studio = await Studio.open(2);
});

after(() => studio.close());

/** Returns a URL that takes offers for the node, and whose answers lead the media over a path with these losses. */
async function lossyPath(t: TestContext, losses: Losses): Promise<string> {
  const nodePort = (await studio.cluster.port(NODE)) + 5;
  const path = createSocket("udp4").bind(0, "127.0.0.1");
  await once(path, "listening");
  const counts = { toNode: 0, fromNode: 0 };
  let client: RemoteInfo | undefined;
  path.on("message", (datagram, from) => {
    const way = from.port === nodePort ? "fromNode" : "toNode";
    if (way === "toNode") client ??= from;
    const [first = 0] = datagram;
    const isLost = first >= 20 && first < 64 && losses[way]?.includes(++counts[way]);
    if (isLost || !client) return;
    if (way === "fromNode") path.send(datagram, client.port, client.address);
    else if (from.port === client.port) path.send(datagram, nodePort, "127.0.0.1");
  });
  const signalling = createServer(async (request, response) => {
    response.setHeader("Access-Control-Allow-Origin", "*");
    const offer = { method: "POST", headers: { "Content-Type": "application/sdp" }, body: await text(request) };
    const url = `${await studio.cluster.url(NODE)}${request.url}`;
    const answer = await eventually("an answer", async () => {
      const answered = await fetch(url, offer);
      return answered.status === 201 ? answered.text() : undefined;
    });
    const ours = answer.replace(/a=candidate:2 .*\r\n/, "").replaceAll(` ${nodePort} `, ` ${path.address().port} `);
    response.statusCode = 201;
    response.end(ours);
  }).listen(0, "127.0.0.1");
  await once(signalling, "listening");
  t.after(() => [path.close(), signalling.close()]);
  return `http://127.0.0.1:${(signalling.address() as AddressInfo).port}`;
}

async function assertHeard(t: TestContext, room: string): Promise<void> {
  const page = await studio.page(t);
  const access = { url: await studio.cluster.url(NODE), token: await studio.cluster.token(room, "fan") };
  await page.evaluate(({ url, token }) => probe.countFrames(url, token), access);
  await eventually("two seconds of audio", () => page.evaluate(() => probe.frames.length >= 100));
}

for (const key of ["ECDSA", "RSA"]) {
  for (const setup of ["actpass", "passive"]) {
    test(`Chromium with an ${key} certificate and setup:${setup} speaks and listens, though flights are lost`, async (t) => {
      const room = await studio.room();
      // A hello has two datagrams, so the loss of its first also reorders them.
      const lossy = () => lossyPath(t, { toNode: [1, 4], fromNode: [1, 3] });
      const whip = `${await lossy()}/v1/whip?token=${await studio.cluster.token(room, "ana", "speaker")}`;
      const whep = `${await lossy()}/v1/whep?moved&token=${await studio.cluster.token(room, "fan")}`;
      const page = await studio.page(t);

      const listener = await page.evaluateHandle(
        async ({ whip, whep, key, setup }) => {
          const rsa = { name: "RSASSA-PKCS1-v1_5", modulusLength: 2048, publicExponent: Uint8Array.of(1, 0, 1) };
          const algorithm = key === "RSA" ? { ...rsa, hash: "SHA-256" } : { name: "ECDSA", namedCurve: "P-256" };
          const connect = async (url: string, track?: MediaStreamTrack) => {
            const peer = new RTCPeerConnection({
              certificates: [await RTCPeerConnection.generateCertificate(algorithm)],
            });
            peer.addTransceiver(track ?? "audio", { direction: track ? "sendonly" : "recvonly" });
            await peer.setLocalDescription();
            const body = peer.localDescription?.sdp.replace("actpass", setup);
            await peer.setRemoteDescription({
              type: "answer",
              sdp: await (await fetch(url, { method: "POST", body })).text(),
            });
            return peer;
          };
          await connect(whip, (await navigator.mediaDevices.getUserMedia({ audio: true })).getAudioTracks()[0]);
          return connect(whep);
        },
        { whip, whep, key, setup },
      );

      const reports = () => listener.evaluate(async (peer) => [...(await peer.getStats()).values()]);
      await eventually("packets", async () =>
        (await reports()).some((report) => report.packetsReceived > 50 && report.kind),
      );
      const transport = (await reports()).find((report) => report.type === "transport");
      assert.equal(transport.dtlsRole, setup === "passive" ? "server" : "client");
    });
  }
}

const EACH_FLIGHT: Losses[] = [{}, { toNode: [1] }, { toNode: [2] }, { fromNode: [1] }, { fromNode: [2] }];

for (const [role, flags] of Object.entries({ server: [], client: ["-whip_flags", "dtls_active"] })) {
  for (const losses of EACH_FLIGHT) {
    test(`ffmpeg is heard as the DTLS ${role}, with the losses ${JSON.stringify(losses)}`, async (t) => {
      const room = await studio.room();
      const url = `${await lossyPath(t, losses)}/v1/whip?token=${await studio.cluster.token(room, "ana", "speaker")}`;
      const input = ["-v", "error", "-re", "-stream_loop", "-1", "-i", studio.ana.file, "-t", "60"];
      const output = ["-c:a", "libopus", "-ac", "2", "-f", "whip", ...flags, url];
      const ffmpeg = spawn(process.env.FFMPEG ?? "ffmpeg", [...input, ...output], {
        stdio: ["ignore", "ignore", "inherit"],
      });
      t.after(() => ffmpeg.kill("SIGKILL"));

      await assertHeard(t, room);
    });
  }
}
