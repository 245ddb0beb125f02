import { execFileSync } from "node:child_process";
import { createServer, type Server } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { buildSync } from "esbuild";
import { type Browser, chromium } from "playwright-core";
import { WEB } from "./cluster.js";

/** The policy with which an organisation keeps WebRTC off UDP. */
export const NO_UDP = "--webrtc-ip-handling-policy=disable_non_proxied_udp";

export function chromiumPath(): string {
  return process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"]).toString().trim();
}

/** Starts Chromium with a sound file as its microphone. It talks to this machine only. */
export function launch(microphoneFile: string, ...flags: string[]): Promise<Browser> {
  return launchFrom(chromiumPath(), microphoneFile, flags);
}

export function launchFrom(executablePath: string, microphoneFile: string, flags: string[] = []): Promise<Browser> {
  return chromium.launch({
    executablePath,
    // Every visitor's browser has this cache.
    ignoreDefaultArgs: ["--disable-back-forward-cache"],
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--disable-background-networking",
      "--disable-component-update",
      "--disable-sync",
      "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
      "--disable-features=WebRtcHideLocalIpsWithMdns",
      "--autoplay-policy=no-user-gesture-required",
      "--use-fake-ui-for-media-stream",
      "--use-fake-device-for-media-stream",
      `--use-file-for-fake-audio-capture=${microphoneFile}`,
      ...flags,
    ],
  });
}

/** Serves a page that holds only the probe. */
export async function serveProbe(): Promise<{ url: string; server: Server }> {
  const script = buildSync({ entryPoints: [join(WEB, "test/support/probe.ts")], bundle: true, write: false });
  const server = createServer((_, response) => {
    response.setHeader("Content-Type", "text/html");
    response.end(`<body><script>${script.outputFiles[0]?.text}</script>`);
  });
  await new Promise<void>((resolve) => server.listen(0, "127.0.0.1", resolve));
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, server };
}
