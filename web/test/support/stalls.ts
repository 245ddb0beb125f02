import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { allowedCores } from "./cores.js";

/** A stall leaves a backlog, so it also spoils what begins this soon after it. */
const BACKLOG_MS = 1000;

/** A time by the wall clock. */
export interface Span {
  fromMs: number;
  toMs: number;
}

/**
 * Those of the spans in which none of this process's cores stood still. The suite's watchdog decides that, and a file
 * that is run by hand has none.
 */
export async function steady(spans: Span[]): Promise<Span[]> {
  const file = process.env.STAGECAST_STALLS;
  if (!file) return spans;
  const endMs = Math.max(...spans.map(({ toMs }) => toMs));
  while (Number(await readFile(`${file}.until`, "utf8")) < endMs) await sleep(20);
  const cores = allowedCores();
  const stalls = (await readFile(file, "utf8"))
    .split("\n")
    .slice(0, -1)
    .map((line) => line.split(" ").map(Number))
    .filter(([, , core = -1]) => cores.includes(core));
  return spans.filter(
    (span) => !stalls.some(([from = 0, to = 0]) => from <= span.toMs && span.fromMs <= to + BACKLOG_MS),
  );
}
