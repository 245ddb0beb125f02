// Runs the test files: side by side where each can have cores and ports of its own, and otherwise one after another.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync, statSync } from "node:fs";
import { join } from "node:path";
import { WEB } from "./cluster.js";
import { allowedCores } from "./cores.js";

/** For a cluster, a browser and an encoder, all in real time, beside nodes and commands that are starting. */
const CORES_EACH = 6;
const PORTS_EACH = 200;

/** Below the ports that the Java tests draw from, since those may be running too. */
const FIRST_PORT = Number(process.env.STAGECAST_TEST_PORT ?? 14_000);

/** A file gets 15 minutes, and no process that it has left can hold the run up after that. */
const TEST_OPTIONS = ["--test", "--test-reporter=spec", "--test-timeout=900000", "--test-force-exit"];

const folder = join(WEB, "build/test");
// The largest take longest, so they go first.
const waiting = readdirSync(join(WEB, "test"))
  .filter((name) => name.endsWith(".test.ts"))
  .map((name) => join(folder, name.replace(/ts$/, "js")))
  .sort((a, b) => statSync(b).size - statSync(a).size);
const cores = allowedCores();
const lanes = Math.min(waiting.length, Math.max(1, Math.floor(cores.length / CORES_EACH)));

async function runLane(lane: number): Promise<void> {
  const own = cores.slice(Math.floor((lane * cores.length) / lanes), Math.floor(((lane + 1) * cores.length) / lanes));
  const env = lanes > 1 ? { ...process.env, STAGECAST_TEST_PORT: `${FIRST_PORT + lane * PORTS_EACH}` } : process.env;
  for (let file = waiting.shift(); file; file = waiting.shift()) {
    const child = spawn("taskset", ["-c", own.join(), process.execPath, ...TEST_OPTIONS, file], { env });
    const output: Buffer[] = [];
    // A file's lines stay together.
    const take = (bytes: Buffer) => (lanes > 1 ? output.push(bytes) : process.stdout.write(bytes));
    child.stdout.on("data", take);
    child.stderr.on("data", take);
    const [status] = await once(child, "close");
    process.stdout.write(Buffer.concat(output));
    if (status !== 0) {
      console.error(`${file} failed`);
      process.exitCode = 1;
    }
  }
}

await Promise.all(Array.from({ length: lanes }, (_, lane) => runLane(lane)));
