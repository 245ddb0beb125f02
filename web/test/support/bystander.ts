// Listens in Chromium on both transports to a room whose sound never stops. tools/deploy/run calls it with the browser
// client's module, a token for each transport, and the servers' URLs.
// It prints a line when both hear. When its input ends, it prints each transport's longest silence in ms.
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { buildSync } from "esbuild";
import type * as Client from "../../src/index.js";
import { launch } from "./browser.js";

declare const client: typeof Client;
declare const heard: { lastMs: number; longestMs: number; now(): number };

/** Posts each block that has sound in it, by the clock of the audio. */
const METER = `registerProcessor("meter", class extends AudioWorkletProcessor {
  process([[channel = []]]) {
    if (channel.some((sample) => Math.abs(sample) > 0.02)) this.port.postMessage(currentTime * 1000);
    return true;
  }
});`;

const [module = "", webrtc = "", websocket = "", ...url] = process.argv.slice(2);
const script = buildSync({ entryPoints: [module], bundle: true, globalName: "client", write: false });
const server = createServer((_, response) => {
  response.setHeader("Content-Type", "text/html");
  response.end(`<body><script>${script.outputFiles[0]?.text}</script>`);
});
await new Promise<void>((resolve) => server.listen(0, "127.0.0.1", resolve));
const hosts = ["127.0.0.1", ...url.map((each) => new URL(each).hostname)];
const browser = await launch("/dev/null", `--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE ${hosts.join(", EXCLUDE ")}`);

async function listen(transport: "webrtc" | "websocket", token: string) {
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  await page.evaluate(
    async ({ meterSource, ...options }) => {
      const context = new AudioContext();
      await context.audioWorklet.addModule(`data:text/javascript,${encodeURIComponent(meterSource)}`);
      const meter = new AudioWorkletNode(context, "meter");
      Object.assign(globalThis, { heard: { lastMs: 0, longestMs: 0, now: () => context.currentTime * 1000 } });
      meter.port.onmessage = ({ data: atMs }: MessageEvent<number>) => {
        if (heard.lastMs) heard.longestMs = Math.max(heard.longestMs, atMs - heard.lastMs);
        heard.lastMs = atMs;
      };
      meter.connect(context.destination);
      let source: AudioNode | undefined;
      const onStream = (stream: MediaStream) => {
        source?.disconnect();
        source = context.createMediaStreamSource(stream);
        source.connect(meter);
      };
      new client.Listener({ ...options, onStream });
    },
    { meterSource: METER, url, token, transport },
  );
  await page.waitForFunction(() => heard.lastMs > 0);
  return () => page.evaluate(() => Math.round(Math.max(heard.longestMs, heard.now() - heard.lastMs)));
}

const silences = [await listen("webrtc", webrtc), await listen("websocket", websocket)];
console.log("hearing");
await text(process.stdin);
console.log((await Promise.all(silences.map((longest) => longest()))).join(" "));
await browser.close();
server.close();
