/** The promises about who is listed, counted and refused while faults last. */
import type { Hearing, Record, Roster } from "./record.js";
import type { Report } from "./report.js";

/** docs/cells.md: lists and counts may be this far behind a move, and a join may stay undecided as long. */
const SETTLE_MS = 10_000;
/** A server can lose its claims before its listeners have left it. */
const LEAVING_MS = 2000;
const REFUSALS = ["busy", "OVERLOADED"];

export function judgeSeats(record: Record, report: Report): void {
  const byName = new Map(record.listeners.map((listener) => [listener.name, listener]));
  for (const roster of record.rosters) {
    const violate = (what: string) => report.violate("listing", roster.endMs, what);
    const names = new Set(roster.listed.map(({ participant }) => participant));
    const settled = record.listeners.flatMap((listener) => {
      const cell = settledIn(listener, roster);
      return cell ? [{ name: listener.name, cell }] : [];
    });
    const listable = settled.filter(({ cell }) => !roster.unlistedCells.includes(cell));
    const countable = settled.filter(({ cell }) => !roster.uncountedCells.includes(cell));
    const missing = listable.filter(({ name }) => !names.has(name));
    report.count("settled listeners looked for in lists", listable.length);
    report.count("lists that named a silent cell", Math.min(1, roster.unlistedCells.length));
    if (missing.length > 0)
      violate(`${missing.length} listen unlisted, such as ${missing[0]?.name}; silent: [${roster.unlistedCells}]`);
    if (roster.count < countable.length) violate(`${roster.count} are counted, and ${countable.length} listen`);
    if (names.size < roster.listed.length) violate("somebody is listed twice");
    for (const name of names) {
      const listener = byName.get(name);
      if (listener?.kind === "visitor" && listener.joins.length === 0 && listener.endMs > roster.endMs + SETTLE_MS)
        report.violate("whole join", roster.endMs, `${name} was listed, and got no receipt`);
    }
  }
  for (const { name, atMs, answer, audio } of record.knocks) {
    report.count(`joins at a full server: ${answer}`);
    if (answer === "welcome") continue;
    if (!REFUSALS.includes(answer)) report.violate("as documented", atMs, `${name} at a full server got ${answer}`);
    if (audio > 0) report.violate("whole join", atMs, `${name} was not let in, and got ${audio} datagrams of audio`);
    if (record.named.includes(name)) report.violate("whole join", atMs, `${name} was not let in, and was shown`);
  }
}

/** The cell of a listener of our own that has long had one server, and still has it. */
function settledIn(listener: Hearing, roster: Roster): string | undefined {
  const seat = listener.seats.findLast(({ atMs }) => atMs <= roster.endMs + LEAVING_MS);
  if (!seat?.server || seat.atMs > roster.startMs - SETTLE_MS || listener.endMs <= roster.endMs) return undefined;
  return listener.joins.findLast(({ atMs }) => atMs <= roster.startMs)?.cell;
}
