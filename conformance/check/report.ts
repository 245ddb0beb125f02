import { judgeAudio } from "./judge-audio.js";
import { judgeRecords } from "./judge-records.js";
import { judgeSeats } from "./judge-seats.js";
import { groupBy, type Hearing, type Record, type Span } from "./record.js";

/** README.md says what each means. */
export type Promised =
  | "durable"
  | "once"
  | "answer"
  | "order"
  | "bytes"
  | "age"
  | "gap"
  | "hand-off"
  | "floor"
  | "speaker fence"
  | "broker fence"
  | "latency"
  | "whole join"
  | "listing"
  | "first frame"
  | "delivery"
  | "stale audio"
  | "as documented"
  | "recovery"
  | "undecided";

const EXAMPLES = 3;

export class Report {
  readonly violations: { promise: Promised; atMs: number; what: string }[] = [];
  readonly counts = new Map<string, number>();
  private readonly gapsMs = new Map<string, { own: number; sdk: number }>();

  constructor(private readonly record: Record) {
    this.count("frames sent", record.sent.length);
    this.count(
      "checker's longest stall, ms",
      Math.round(Math.max(0, ...record.stalls.map((stall) => stall.endMs - stall.startMs))),
    );
    for (const mishap of record.mishaps) this.violate("recovery", Number.MAX_VALUE, mishap);
    judgeAudio(record, this);
    judgeRecords(record, this);
    judgeSeats(record, this);
  }

  violate(promise: Promised, atMs: number, what: string): void {
    this.violations.push({ promise, atMs, what });
  }

  count(name: string, more = 1): void {
    this.counts.set(name, (this.counts.get(name) ?? 0) + more);
  }

  most(name: string, value: number): void {
    this.counts.set(name, Math.max(this.counts.get(name) ?? 0, Math.round(value)));
  }

  gap(silence: Span, kind: Hearing["kind"], gapMs: number): void {
    const fault = this.faultBefore(silence.endMs);
    const worst = this.gapsMs.get(fault) ?? { own: 0, sdk: 0 };
    const client = kind === "sdk" ? "sdk" : "own";
    this.gapsMs.set(fault, { ...worst, [client]: Math.max(worst[client], Math.round(gapMs)) });
  }

  toString(): string {
    const row = (name: string, ...values: unknown[]) =>
      `  ${name.padEnd(60)}${values.map((value) => String(value).padStart(9)).join("")}`;
    const groups = groupBy(this.violations, ({ promise, atMs }) => `${promise}, after "${this.faultBefore(atMs)}"`);
    return [
      ...[...this.counts].sort().map(([name, count]) => row(name, count)),
      row("LONGEST GAP WHILE AUDIO WAS OWED, MS", "OWN", "SDK"),
      ...[...this.gapsMs].sort().map(([fault, { own, sdk }]) => row(fault, own, sdk)),
      ...[...groups].flatMap(([title, violations]) => [
        `VIOLATED ${violations.length} times: ${title}`,
        ...violations
          .slice(0, EXAMPLES)
          .map(({ atMs, what }) => `  ${atMs < Number.MAX_VALUE ? `${(atMs / 1000).toFixed(3)} s: ` : ""}${what}`),
      ]),
      this.violations.length === 0 ? "PASSED" : "FAILED",
    ].join("\n");
  }

  private faultBefore(atMs: number): string {
    return this.record.faults.findLast((fault) => fault.startMs <= atMs)?.name ?? "no fault";
  }
}
