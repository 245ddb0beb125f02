import { type ChildProcess, execFile, spawn } from "node:child_process";
import { createPrivateKey, sign } from "node:crypto";
import { mkdtemp, readFile, realpath, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { type Span, steady } from "./stalls.js";

const LEEWAY_S = 60;

export const WEB = fileURLToPath(new URL("../../..", import.meta.url));

/** Two cells, as real processes, driven through `./stagecast` alone. */
export class Cluster {
  pageUrl = "";
  relayUrl = "";

  private constructor(readonly dir: string) {}

  static async start(voiceServers: number, ...options: string[]): Promise<Cluster> {
    const cluster = new Cluster(await mkdtemp(join(tmpdir(), "stagecast-browser-")));
    if (!options.some((option) => option.startsWith("--recorders"))) options.push("--recorders=0");
    const printed = await cluster.run("up", `--voice-servers=${voiceServers}`, ...options, ...cluster.#portOption());
    cluster.pageUrl = /room page +(\S+)/.exec(printed)?.[1] ?? "";
    cluster.relayUrl = /stagecast:\/\/\S+/.exec(printed)?.[0] ?? "";
    return cluster;
  }

  /** One cell, whose two voice servers are also at this IPv6 address of the machine's, and so serve HTTPS. */
  static async startInBothFamilies(ipv6: string): Promise<Cluster> {
    const cluster = new Cluster(await mkdtemp(join(tmpdir(), "stagecast-browser-")));
    const nodes = ["a", "b"].map(
      (lane, i) => `
[[node]]
name = 'core-${i + 1}'
roles = ['broker', 'registry']
address = '127.0.0.1:${7400 + 10 * i}'
lane = '${lane}'

[[node]]
name = 'cell-1-${i + 1}'
roles = ['voice', 'bridge', 'directory']
address = '127.0.0.1:${7500 + 10 * i}'
other_addresses = ['[${ipv6}]:${7500 + 10 * i}']
cell = 'cell-1'
lane = '${lane}'
`,
    );
    await writeFile(join(cluster.dir, "cluster.toml"), nodes.join(""));
    await cluster.run("up");
    return cluster;
  }

  /** One cell for thousands of rooms. Brokers and bridges have nodes of their own, and all have the optimising compiler. */
  static async startForLoad(voiceServers: number): Promise<Cluster> {
    const cluster = new Cluster(await mkdtemp(join(tmpdir(), "stagecast-browser-")));
    const nodes = [
      ["core-1", "roles = ['broker']\nlane = 'a'"],
      ["core-2", "roles = ['broker']\nlane = 'b'"],
      ["core-3", "roles = ['broker']\nlane = 'a'\nspare = true"],
      ["control", "roles = ['registry', 'directory']\ncell = 'cell-1'"],
      ...["a", "b"].map((lane) => [`bridge-${lane}`, `roles = ['bridge']\ncell = 'cell-1'\nlane = '${lane}'`]),
      ...Array.from({ length: voiceServers }, (_, i) => [
        `cell-1-${i + 1}`,
        "roles = ['voice']\ncell = 'cell-1'\nsend_threads = 1",
      ]),
    ];
    const port = Number(process.env.STAGECAST_TEST_PORT ?? 14000);
    const tables = nodes.map(
      ([name, keys], i) =>
        `[[node]]\nname = '${name}'\nmachine = '${name}'\n${keys}\naddress = '127.0.0.1:${port + 10 * i}'\n`,
    );
    await writeFile(join(cluster.dir, "cluster.toml"), tables.join("\n"));
    const printed = await cluster.#run(["up"], { _JAVA_OPTIONS: "-XX:TieredStopAtLevel=4 -Xms256m -Xmn32m" });
    cluster.relayUrl = /stagecast:\/\/\S+/.exec(printed)?.[0] ?? "";
    return cluster;
  }

  run(...args: string[]): Promise<string> {
    return this.#run(args);
  }

  async #run(args: string[], more: NodeJS.ProcessEnv = {}): Promise<string> {
    const env = { ...process.env, ...more, STAGECAST_DIR: this.dir };
    return (await promisify(execFile)(join(WEB, "../stagecast"), args, { env })).stdout.trim();
  }

  speak(room: string, participant: string, oggFile: string): ChildProcess {
    const args = ["speak", "--dir", this.dir, "--room", room, "--sub", participant, oggFile];
    return spawn(join(WEB, "../stagecast"), args, { stdio: ["ignore", "ignore", "inherit"] });
  }

  /** Signed here, as a backend would, which spares starting a JVM for each. */
  token(room: string, participant: string, role = "listener"): Promise<string> {
    return this.tokenUntil(Date.now() + 3_600_000, room, participant, role);
  }

  /** A token that the relay refuses as expired from that time on. */
  async tokenUntil(refusedAtMs: number, room: string, sub: string, role: string): Promise<string> {
    const jwk = JSON.parse(await readFile(join(this.dir, "secrets", "token.jwk"), "utf8"));
    const claims = {
      sub,
      room,
      role,
      iat: Math.floor(Date.now() / 1000),
      exp: Math.floor(refusedAtMs / 1000) - LEEWAY_S,
    };
    const encode = (part: object) => Buffer.from(JSON.stringify(part)).toString("base64url");
    const signed = `${encode({ alg: "EdDSA", kid: jwk.kid })}.${encode(claims)}`;
    const signature = sign(null, Buffer.from(signed), createPrivateKey({ key: jwk, format: "jwk" }));
    return `${signed}.${signature.toString("base64url")}`;
  }

  /** A node's first port. */
  async port(node: string): Promise<number> {
    const table = new RegExp(`name = .${node}.[^]*?address = .127.0.0.1:(\\d+)`);
    return Number(table.exec(await readFile(join(this.dir, "cluster.toml"), "utf8"))?.[1]);
  }

  async url(node: string): Promise<string> {
    return `http://127.0.0.1:${await this.port(node)}`;
  }

  async signal(node: string, signal: NodeJS.Signals): Promise<void> {
    process.kill(Number(await readFile(join(this.dir, "run", `${node}.pid`), "utf8")), signal);
  }

  /** The program that runs the nodes. */
  async java(): Promise<string> {
    return realpath(`/proc/${(await readFile(join(this.dir, "run", "cell-1-1.pid"), "utf8")).trim()}/exe`);
  }

  /** The sum of a node's metrics whose name and labels match. */
  async metric(node: string, pattern: RegExp): Promise<number> {
    const page = await (await fetch(`http://127.0.0.1:${(await this.port(node)) + 1}/metrics`)).text();
    const lines = page.split("\n").filter((line) => !line.startsWith("#") && pattern.test(line));
    return lines.reduce((sum, line) => sum + Number(line.split(" ").at(-1)), 0);
  }

  /** Holds for each node from its next start. */
  async allowRtpFromLoopback(): Promise<void> {
    const file = join(this.dir, "cluster.toml");
    const text = await readFile(file, "utf8");
    await writeFile(file, text.replace(/(rtp_from.*\n)?demo_backend/g, 'rtp_from = ["127.0.0.0/8"]\ndemo_backend'));
  }

  async stop(): Promise<void> {
    await this.run("down");
    await rm(this.dir, { recursive: true });
  }

  #portOption(): string[] {
    return process.env.STAGECAST_TEST_PORT ? [`--port=${process.env.STAGECAST_TEST_PORT}`] : [];
  }
}

/** Polls until the probe returns something true, and returns that. A poll during which the machine stalled uses up no time. */
export async function eventually<T>(what: string, probe: () => Promise<T>, limitMs = 20_000): Promise<NonNullable<T>> {
  for (let leftMs = limitMs; leftMs > 0; ) {
    const polls: Span[] = [];
    for (const endMs = Date.now() + leftMs; Date.now() < endMs; ) {
      const fromMs = Date.now();
      const result = await probe();
      if (result) return result;
      await sleep(100);
      polls.push({ fromMs, toMs: Date.now() });
    }
    for (const { fromMs, toMs } of await steady(polls)) leftMs -= toMs - fromMs;
  }
  throw new Error(`waited ${limitMs} ms in vain for ${what}`);
}

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}
