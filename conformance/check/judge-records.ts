/** The promises about what was acknowledged. */
import { isDeepStrictEqual } from "node:util";
import { type Call, groupBy, type Record, stayers, succeeded } from "./record.js";
import type { Report } from "./report.js";

/** docs/cells.md: an assignment is kept this long after its listener has left. */
const KEPT_MS = 60_000;
/** docs/cells.md: a seat that its listener has left may be claimed for this long. */
const CLAIMED_MS = 10_000;

export function judgeRecords(record: Record, report: Report): void {
  for (const call of record.calls) {
    report.count(`calls: ${call.kind}`);
    if (call.attempts > 1) report.count("calls that were retried");
    const definite = succeeded(call) || (call.kind === "read" && call.status === 404);
    if (!definite)
      report.violate(
        "answer",
        call.startMs,
        `${call.kind} in ${call.room}: ${call.status} ${JSON.stringify(call.body)}`,
      );
  }
  const aboutRooms = record.calls.filter((call) => call.kind !== "find");
  for (const calls of groupBy(aboutRooms, (call) => call.room).values()) judgeRoom(calls, report);
  judgeAssignments(record, report);
  judgeFinalState(record, report);
  const known = new Set([...record.listeners, ...record.knocks].map(({ name }) => name));
  report.count("names seen in lists and presence", record.named.length);
  for (const name of record.named.filter((name) => !known.has(name)))
    report.violate("whole join", Number.MAX_VALUE, `${JSON.stringify(name)} was shown, and never joined`);
  for (const { atMs, what, got, documented } of record.findings) {
    report.count("answers held against the documents");
    if (!isDeepStrictEqual(got, documented))
      report.violate("as documented", atMs, `${what}: ${JSON.stringify(got)}, not ${JSON.stringify(documented)}`);
  }
}

/** Each answer must show all that any earlier answer showed. */
function judgeRoom(calls: Call[], report: Report): void {
  const speakers = new Map<number, string>();
  const firstAnswers = new Map<string, Call>();
  const assigns = calls.filter((call) => call.kind === "assign");
  for (const call of calls.filter(({ status }) => status !== 0)) {
    const violate = (promise: "durable" | "floor" | "once", what: string) =>
      report.violate(promise, call.endMs, `${call.kind} in ${call.room} ${what}: ${JSON.stringify(call.body)}`);
    const first = firstAnswers.get(call.key);
    if (first) {
      if (!isDeepStrictEqual(first.body, call.body))
        violate("once", `was first answered ${JSON.stringify(first.body)}, and then`);
      continue;
    }
    firstAnswers.set(call.key, call);
    const earlier = calls.filter((other) => succeeded(other) && other.endMs < call.startMs);
    if (call.status === 404 && earlier.length > 0) violate("durable", "found no room");
    const { floor, cells } = call.body;
    if (!floor) continue;
    const highest = Math.max(0, ...earlier.map((other) => other.body.floor?.grant ?? 0));
    if (floor.grant < highest) violate("durable", `went back from grant ${highest}`);
    if ((speakers.get(floor.grant) ?? floor.speaker) !== floor.speaker) violate("floor", "names a second holder");
    speakers.set(floor.grant, floor.speaker);
    // A room has one assignment in flight at most.
    const acknowledged = earlier.findLast((other) => other.kind === "assign")?.cells ?? [];
    const open = assigns.filter((other) => other.endMs >= call.startMs && other.startMs <= call.endMs);
    if (![acknowledged, ...open.map((other) => other.cells)].some((allowed) => isDeepStrictEqual(allowed, cells))) {
      violate("durable", `lost the cells ${acknowledged}`);
    }
  }
}

function judgeAssignments(record: Record, report: Report): void {
  const listeners = new Map(record.listeners.map((listener) => [listener.name, listener]));
  for (const { name, joins } of record.listeners) {
    report.count("joins acknowledged", joins.length);
    for (const [index, join] of joins.entries()) {
      if (join.generation <= (joins[index - 1]?.generation ?? 0))
        report.violate("durable", join.atMs, `${name}'s generation went back`);
    }
  }
  for (const call of record.calls.filter((call) => call.kind === "find" && succeeded(call))) {
    const listener = listeners.get(call.participant ?? "");
    const join = listener?.joins.findLast(({ atMs }) => atMs < call.startMs);
    if (!listener || !join || call.body.silent_cells?.includes(join.cell) || call.endMs - listener.endMs > KEPT_MS)
      continue;
    report.count("assignments read back");
    const formerSeat = Boolean(call.body.server) && call.startMs - join.atMs < CLAIMED_MS;
    if ((call.body.generation ?? 0) < join.generation && !(formerSeat && listener.joins.length > 1)) {
      report.violate(
        "durable",
        call.endMs,
        `${listener.name} has a receipt for ${JSON.stringify(join)}: ${JSON.stringify(call.body)}`,
      );
    }
  }
}

function judgeFinalState(record: Record, report: Report): void {
  const { final, listeners, calls } = record;
  if (!final) return;
  const endMs = calls.at(-1)?.startMs ?? 0;
  const seated = stayers(record).map(({ name }) => name);
  for (const name of seated)
    if (!final.listed.includes(name)) report.violate("whole join", endMs, `${name} listens, unlisted`);
  for (const name of final.listed)
    if (!seated.includes(name)) report.violate("whole join", endMs, `${name} is listed, and gone`);
  if (final.count !== seated.length)
    report.violate("whole join", endMs, `${final.count} are counted, and ${seated.length} listen`);
  for (const { name, kind, joins, arrivals, startMs } of listeners) {
    if (kind !== "sdk" && joins.length === 0 && arrivals.length > 0)
      report.violate("whole join", startMs, `${name} got audio, and no receipt`);
  }
  const events = groupBy(final.events, (event) => `${event.type} ${event.room}`);
  const types = { create: "room_created", grant: "floor_granted", assign: "cells_assigned" };
  for (const [kind, type] of Object.entries(types)) {
    for (const [room, writes] of groupBy(
      calls.filter((call) => call.kind === kind && succeeded(call)),
      (call) => call.room,
    )) {
      const [made, logged] = [new Set(writes.map(({ key }) => key)).size, events.get(`${type} ${room}`)?.length ?? 0];
      if (made !== logged)
        report.violate(logged < made ? "durable" : "once", endMs, `${room} has ${logged} ${type} for ${made} writes`);
    }
  }
}
