/** Runs the check for each seed, and ends with status 1 if any promise was broken. */
import { mkdtemp, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { ORDINARY, SABOTAGE } from "./faults.js";
import { OPERATIONS } from "./operations.js";
import { Report } from "./report.js";
import { run } from "./run.js";

const { values, positionals } = parseArgs({
  options: {
    port: { type: "string", default: "5000" },
    operations: { type: "boolean" },
    sabotage: { type: "boolean" },
  },
  allowPositionals: true,
});
const [firstPort = 0, ...seeds] = [values.port, ...positionals].map(Number);
if (seeds.length === 0 || ![firstPort, ...seeds].every(Number.isInteger)) {
  console.error("Usage: npm run check -- [--port FIRST] [--operations | --sabotage] SEED...");
  process.exit(2);
}

// An exit ends the nodes; a signal's default action would leave them running.
for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => process.exit(130));

const script = values.sabotage ? SABOTAGE : values.operations ? OPERATIONS : ORDINARY;
let failed = false;
for (const seed of seeds) {
  const dir = await mkdtemp(join(tmpdir(), `stagecast-check-${seed}-`));
  console.log(`Seed ${seed}; the cluster's files, its logs and the record are in ${dir}`);
  const record = await run(seed, script, dir, firstPort);
  await writeFile(join(dir, "record.json"), JSON.stringify(record));
  const report = new Report(record);
  console.log(report.toString());
  failed ||= report.violations.length > 0;
}
process.exit(failed ? 1 : 0);
