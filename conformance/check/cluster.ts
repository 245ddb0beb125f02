/** A real cluster on one machine, run as an operator would: a cluster file, `keys issue`, and `node` for each node. */
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, openSync, readFileSync } from "node:fs";
import { mkdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { importJWK, SignJWT } from "jose";
import { nowMs } from "../client/clock.js";
import { parseRelay, type Relay } from "../client/door.js";
import type { Address } from "../client/wire.js";

export const LAUNCHER = process.env.STAGECAST ?? fileURLToPath(new URL("../../../stagecast", import.meta.url));
export const PORTS_PER_NODE = 8;

/** The flags that `up` gives its nodes, since many share one machine. */
const JAVA_OPTIONS = "-XX:-UseZGC -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xms24m -Xmn8m -Xmx256m";

export type NodeRole = "voice" | "bridge" | "broker" | "registry" | "directory";

export interface NodeSpec {
  name: string;
  roles: NodeRole[];
  cell?: string;
  lane?: "a" | "b";
  spare?: boolean;
  seats?: number;
}

export const CLIENTS = "clients";

/** Where each node runs, and where the `CLIENTS` do. */
export interface Hosts {
  ip(node: string): string;
  /** The words before a command that run it there. */
  launcher(node: string): string[];
}

const LOOPBACK: Hosts = { ip: () => "127.0.0.1", launcher: () => [] };

interface Exit {
  status?: number | null;
  atMs?: number;
}

/** Polls until `condition` holds. */
export async function until(what: string, condition: () => unknown, withinMs = 120_000): Promise<void> {
  const deadline = performance.now() + withinMs;
  while (!(await condition())) {
    if (performance.now() > deadline) throw new Error(`waited ${withinMs / 1000} s for ${what}`);
    await sleep(100);
  }
}

export class Cluster {
  private readonly running = new Map<string, ChildProcess>();
  private readonly children = new Set<ChildProcess>();
  private readonly leaving = new Set<string>();
  /** Nodes that ended without being killed. */
  readonly crashed: string[] = [];

  constructor(
    readonly dir: string,
    readonly nodes: NodeSpec[],
    private readonly firstPort: number,
    private readonly hosts = LOOPBACK,
  ) {
    process.on("exit", () => this.stop());
  }

  async create(): Promise<void> {
    const tables = this.nodes.map((node) => {
      const at = (offset: number) => `${this.hosts.ip(node.name)}:${this.port(node.name) + offset}`;
      const keys = { ...node, machine: node.name, address: at(0), metrics_address: at(1) };
      return ["[[node]]", ...Object.entries(keys).map(([key, value]) => `${key} = ${JSON.stringify(value)}`)].join(
        "\n",
      );
    });
    await mkdir(join(this.dir, "logs"), { recursive: true });
    await writeFile(join(this.dir, "cluster.toml"), `development = true\n\n${tables.join("\n\n")}\n`);
    await this.keys(["issue"]);
    await Promise.all([this.start(this.nodes.map((node) => node.name)), this.found()]);
  }

  private async found(): Promise<void> {
    await until("the cluster to be founded", async () => {
      const [status] = await once(this.spawn("found", ["cluster", "found"]), "exit");
      return status === 0;
    });
  }

  /** Runs `stagecast keys` on the cluster's folder, or on a copy. */
  async keys(args: string[], dir = this.dir): Promise<void> {
    await promisify(execFile)(LAUNCHER, ["keys", ...args, "--dir", dir]);
  }

  get relay(): Relay {
    return parseRelay(readFileSync(join(this.dir, "relay.url"), "utf8"));
  }

  port(name: string): number {
    return this.firstPort + PORTS_PER_NODE * this.nodes.findIndex((node) => node.name === name);
  }

  /** A node's first port, or one above it. */
  address(name: string, offset = 0): Address {
    return { host: this.hosts.ip(name), port: this.port(name) + offset };
  }

  named(role: NodeRole, cell?: string): string[] {
    return this.nodes
      .filter((node) => node.roles.includes(role) && (!cell || node.cell === cell))
      .map((node) => node.name);
  }

  /** Mints a token as a backend would. */
  async token(sub: string, role: "listener" | "speaker" | "admin", room?: string, aheadS = 0): Promise<string> {
    const jwk = JSON.parse(readFileSync(join(this.dir, "secrets", "token.jwk"), "utf8"));
    return new SignJWT({ role, room })
      .setProtectedHeader({ alg: "EdDSA", kid: jwk.kid })
      .setSubject(sub)
      .setIssuedAt(Math.floor(Date.now() / 1000) + aheadS)
      .setExpirationTime("1h")
      .sign(await importJWK(jwk, "EdDSA"));
  }

  /** Runs a `stagecast` command, which ends with this process at the latest. */
  spawn(log: string, args: string[], stdout?: "pipe", host = CLIENTS): ChildProcess {
    const file = openSync(join(this.dir, "logs", `${log}.log`), "a");
    const env = { STAGECAST_JAVA_OPTS: JAVA_OPTIONS, ...process.env, STAGECAST_DIR: this.dir };
    const [command = "", ...words] = [...this.hosts.launcher(host), LAUNCHER, ...args];
    const child = spawn(command, words, { env, stdio: ["ignore", stdout ?? file, file] });
    closeSync(file);
    this.children.add(child);
    child.on("exit", () => this.children.delete(child));
    return child;
  }

  /** Starts nodes, and waits until they are ready. */
  async start(names: string[]): Promise<void> {
    for (const name of names) {
      const child = this.spawn(name, ["node", name], undefined, name);
      this.running.set(name, child);
      child.on("exit", () => {
        if (!child.killed && !this.leaving.delete(name)) this.crashed.push(name);
      });
    }
    for (const name of names) {
      await until(`${name} to be ready`, async () => {
        if (this.crashed.includes(name)) throw new Error(`${name} has ended: see ${join(this.dir, "logs")}`);
        return (await this.get(name, "readyz")) !== undefined;
      });
    }
  }

  signal(names: string[], signal: NodeJS.Signals): void {
    for (const name of names) this.running.get(name)?.kill(signal);
  }

  async kill(names: string[]): Promise<void> {
    const exits = names.flatMap((name) => this.running.get(name) ?? []).map((child) => once(child, "exit"));
    this.signal(names, "SIGKILL");
    for (const name of names) this.running.delete(name);
    await Promise.all(exits);
  }

  /** Lets a node end by itself once. What it returns is filled in when the node does. */
  letLeave(name: string): Exit {
    const exit: Exit = {};
    this.leaving.add(name);
    this.running.get(name)?.once("exit", (status) => Object.assign(exit, { status, atMs: nowMs() }));
    return exit;
  }

  /** Whether a node's metric of this name is 1. */
  async flag(name: string, metric: string): Promise<boolean> {
    return (await this.values(name, metric)).includes(1);
  }

  /** A node's values of a metric, one for each set of labels. */
  async values(name: string, metric: string): Promise<number[]> {
    const lines = ((await this.get(name, "metrics")) ?? "").matchAll(
      new RegExp(`^\\w*${metric}(?:\\{.*\\})? (\\S+)$`, "gm"),
    );
    return [...lines].map(([, value]) => Number(value));
  }

  stop(): void {
    for (const child of this.children) child.kill("SIGKILL");
  }

  private async get(name: string, path: string): Promise<string | undefined> {
    try {
      const response = await fetch(`http://${this.hosts.ip(name)}:${this.port(name) + 1}/${path}`, {
        signal: AbortSignal.timeout(2000),
      });
      const body = await response.text();
      return response.ok ? body : undefined;
    } catch {
      return undefined;
    }
  }
}
