import { spawn } from "node:child_process";
import { join } from "node:path";
import type { TestContext } from "node:test";
import type { Page } from "playwright-core";
import type { Transport } from "../../src/index.js";
import { type Cluster, WEB } from "./cluster.js";
import type { Studio } from "./studio.js";
import { amplitudeOf, TONE_WINDOW } from "./tones.js";

/** Somebody who listens to a room, and speaks a tone of their own into it. */
export interface Guest {
  readonly name: string;
  readonly page?: Page;
  say(amplitude: number): Promise<void>;
  /** For each window that they have been played from this one on: the amplitude of each guest's tone, and then the peak. */
  heard(from: number): Promise<number[][]>;
}

/** Each guest's tone, by name. */
export type Pitches = Record<string, number>;

export async function browserGuest(
  t: TestContext,
  studio: Studio,
  seat: { room: string; name: string; node: string; transport: Transport },
  pitches: Pitches,
): Promise<Guest> {
  const { room, name, node, transport } = seat;
  const page = await studio.page(t);
  const options = { url: await studio.cluster.url(node), token: await studio.cluster.token(room, name, "speaker") };
  await studio.listenAt(page, node, { ...options, transport });
  await page.evaluate(({ hz, options }) => probe.speakTone(hz, options), { hz: pitches[name] ?? 0, options });
  await page.evaluate((hzs) => probe.watchTones(hzs), Object.values(pitches));
  return {
    name,
    page,
    say: (amplitude) => page.evaluate((given) => probe.setTone(given), amplitude),
    heard: (from) => page.evaluate((first) => probe.tones.slice(first), from),
  };
}

/** Runs a program of this folder until the test ends. Its first argument is the relay's URL. */
export async function runJava(t: TestContext, cluster: Cluster, file: string, ...args: string[]) {
  const options = ["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", join(WEB, "../target/stagecast/lib/*")];
  const program = [join(WEB, "test/support", file), cluster.relayUrl, ...args];
  const java = spawn(await cluster.java(), [...options, ...program], { stdio: ["pipe", "pipe", "inherit"] });
  t.after(() => java.kill("SIGKILL"));
  return java;
}

/** Runs `Guest.java`. */
export async function javaGuest(
  t: TestContext,
  studio: Studio,
  room: string,
  name: string,
  pitches: Pitches,
): Promise<Guest> {
  const { cluster } = studio;
  const token = await cluster.token(room, name, "speaker");
  const java = await runJava(t, cluster, "Guest.java", token, String(pitches[name]));
  const tones: number[][] = [];
  const windowBytes = TONE_WINDOW * Float32Array.BYTES_PER_ELEMENT;
  let unread = Buffer.alloc(0);
  java.stdout.on("data", (bytes: Buffer) => {
    for (unread = Buffer.concat([unread, bytes]); unread.length >= windowBytes; unread = unread.subarray(windowBytes)) {
      const sound = new Float32Array(Uint8Array.from(unread.subarray(0, windowBytes)).buffer);
      tones.push([...Object.values(pitches).map((hz) => amplitudeOf(hz, sound)), Math.max(...sound.map(Math.abs))]);
    }
  });
  return {
    name,
    say: async (amplitude) => void java.stdin.write(`${amplitude}\n`),
    heard: async (from) => tones.slice(from),
  };
}
