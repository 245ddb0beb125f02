/** Runs the check for each seed, and ends with status 1 if any promise was broken. */
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, writeFile } from "node:fs/promises";
import { setPriority, tmpdir } from "node:os";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { CLIENTS } from "./cluster.js";
import { NODES, ORDINARY, SABOTAGE, type Script } from "./faults.js";
import { Namespaces } from "./namespaces.js";
import { OPERATIONS } from "./operations.js";
import { OVERLOAD } from "./overload.js";
import { PARTITIONS } from "./partitions.js";
import { Random } from "./random.js";
import { Report } from "./report.js";
import { run } from "./run.js";

const USAGE = `Usage: npm run check -- [--operations | --sabotage | --partitions | --overload]
  [--port FIRST] [--prefix NAME] [--only TEXT] SEED...`;

const { values, positionals } = parseArgs({
  options: {
    port: { type: "string", default: "5000" },
    prefix: { type: "string", default: "stagecast-check" },
    only: { type: "string", default: "" },
    operations: { type: "boolean" },
    sabotage: { type: "boolean" },
    partitions: { type: "boolean" },
    overload: { type: "boolean" },
    /** Set when this program starts itself again in the clients' namespace. */
    inside: { type: "boolean" },
  },
  allowPositionals: true,
});
const MODES = { operations: OPERATIONS, sabotage: SABOTAGE, partitions: PARTITIONS, overload: OVERLOAD };
const [mode = ORDINARY, ...moreModes] = Object.entries(MODES).flatMap(([name, mode]) => (name in values ? [mode] : []));
const script: Script = {
  ...mode,
  plans: (random) => mode.plans(random).filter(({ name }) => name.includes(values.only)),
};
const [firstPort = 0, ...seeds] = [values.port, ...positionals].map(Number);

function refuse(why: string): never {
  console.error(`${why}\n${USAGE}`);
  process.exit(2);
}

if (seeds.length === 0 || ![firstPort, ...seeds].every(Number.isInteger)) refuse("Seeds and ports are whole numbers.");
if (moreModes.length > 0) refuse("Choose one mode.");
if (!/^\w[\w-]*$/.test(values.prefix)) refuse("A prefix has letters, digits, _ and -.");
if (script.plans(new Random("")).length === 0) refuse(`No fault of this mode has "${values.only}" in its name.`);

// An exit ends the nodes; a signal's default action would leave them running.
for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => process.exit(130));

const network = new Namespaces(
  values.prefix,
  NODES.map(({ name }) => name),
);
if (script.networked && !values.inside) {
  network.create();
  const [command = "", ...args] = [...network.launcher(CLIENTS), ...process.argv, "--inside"];
  const child = spawn(command, args, { stdio: "inherit" });
  process.on("exit", () => child.kill());
  const [status] = await once(child, "exit");
  process.exit(status ?? 1);
}

// As root, the nodes' audio threads take this priority. Beneath it, this process would stall and time them wrongly.
if (script.networked) setPriority(-15);

let failed = false;
for (const seed of seeds) {
  const dir = await mkdtemp(join(tmpdir(), `stagecast-check-${seed}-`));
  console.log(`Seed ${seed}; the cluster's files, its logs and the record are in ${dir}`);
  const record = await run(seed, script, dir, firstPort, network);
  console.log("The show is over. Judging it takes up to a minute.");
  await writeFile(join(dir, "record.json"), JSON.stringify(record));
  const report = new Report(record);
  console.log(report.toString());
  failed ||= report.violations.length > 0;
}
process.exit(failed ? 1 : 0);
