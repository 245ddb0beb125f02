/** The promises about frames. */
import {
  type Arrival,
  type Hearing,
  overlapMs,
  played,
  type Record,
  type Sent,
  type Span,
  stayers,
  succeeded,
} from "./record.js";
import type { Report } from "./report.js";

/** The promised limits. They are not taken from the client, which is among what is judged. */
const MAX_AGE_MS = 400;
const MAX_GAP_MS = 500;
const MAX_P99_MS = 250;
const MAX_FIRST_FRAME_MS = 1000;
const MAX_STALE_MS = 10_000;
const LEAST_DELIVERED = 0.999;
const LEAST_DELIVERED_TO_ONE = 0.99;
/** A speaker learns of its grant from the answer to its next ping. */
const FIRST_WORD_MS = 200;

const idOf = (frame: { grant: number; sequence: number }) => `${frame.grant}/${frame.sequence}`;
const grantsOf = ({ calls, room }: Record) => calls.filter((call) => call.room === room && call.kind === "grant");

export function judgeAudio(record: Record, report: Report): void {
  const sent = new Map(record.sent.map((frame) => [idOf(frame), frame]));
  const ageMs = (arrival: Arrival) => arrival.atMs - (sent.get(idOf(arrival))?.atMs ?? arrival.atMs);
  for (const listener of record.listeners) {
    judgeStream(listener, sent, record, report);
  }
  judgeFence("speaker fence", record.listeners, (arrival) => arrival.grant, ageMs, report);
  const ours = record.listeners.filter((listener) => listener.kind !== "sdk");
  for (const lane of [0, 1]) {
    judgeFence(
      "broker fence",
      ours,
      (arrival) => (arrival.lane === lane ? arrival.brokerEpoch : undefined),
      ageMs,
      report,
    );
  }
  judgeGaps(record, report);
  judgeLatency(record, ageMs, report);
  judgeComingAndGoing(record, report);
  judgeDelivery(record, report);
}

function judgeStream(listener: Hearing, sent: Map<string, Sent>, record: Record, report: Report): void {
  const holders = new Map(grantsOf(record).map((call) => [call.body.floor?.grant, call]));
  let last: Arrival | undefined;
  for (const arrival of listener.arrivals) {
    const violate = (promise: Parameters<Report["violate"]>[0], what: string) =>
      report.violate(promise, arrival.atMs, `${listener.name} got ${idOf(arrival)}, ${what}`);
    const original = sent.get(idOf(arrival));
    report.count(`frames, ${listener.kind === "sdk" ? "SDK" : "own client"}: ${arrival.verdict}`);
    if (original?.checksum !== arrival.checksum) {
      violate("bytes", "which nobody sent like that");
      continue;
    }
    const holder = holders.get(arrival.grant);
    if (holder?.participant !== original.speaker || holder.startMs > original.atMs)
      violate("floor", `from ${original.speaker}, without that grant`);
    if (arrival.verdict !== "play") continue;
    if (last?.grant === arrival.grant && arrival.sequence <= last.sequence) violate("order", `after ${idOf(last)}`);
    if (last && arrival.grant < last.grant) violate("speaker fence", `after ${idOf(last)}`);
    last = arrival;
    const life = { startMs: original.atMs, endMs: arrival.atMs };
    // The SDK's frames are timed only once this process reads the pipe.
    const unseenMs = listener.kind === "sdk" ? stalledMs(record, life) : 0;
    if (life.endMs - life.startMs - unseenMs > MAX_AGE_MS)
      violate("age", `and played it at ${Math.round(life.endMs - life.startMs)} ms`);
  }
}

/** No frame that is young enough to play may even arrive, anywhere, once a successor's has been played anywhere. */
function judgeFence(
  promise: "speaker fence" | "broker fence",
  listeners: Hearing[],
  termOf: (arrival: Arrival) => number | undefined,
  ageMs: (arrival: Arrival) => number,
  report: Report,
): void {
  const firstPlayedMs = new Map<number, number>();
  for (const arrival of listeners.flatMap(played)) {
    const term = termOf(arrival);
    if (term !== undefined) firstPlayedMs.set(term, Math.min(arrival.atMs, firstPlayedMs.get(term) ?? arrival.atMs));
  }
  report.count(`${promise}s crossed`, Math.max(0, firstPlayedMs.size - 1));
  const fencedMs = new Map<number, number>();
  for (const listener of listeners) {
    for (const arrival of listener.arrivals) {
      const term = termOf(arrival);
      if (term === undefined) continue;
      const sinceMs =
        fencedMs.get(term) ?? Math.min(...[...firstPlayedMs].filter(([other]) => other > term).map(([, atMs]) => atMs));
      fencedMs.set(term, sinceMs);
      if (arrival.atMs <= sinceMs) continue;
      // A frame's own deadline excuses it only if the client kept to that.
      const lifeMs = arrival.verdict === "play" ? MAX_AGE_MS : (arrival.lifeUs ?? Number.MAX_VALUE) / 1000;
      if (ageMs(arrival) >= Math.min(MAX_AGE_MS, lifeMs)) report.count("fenced frames that arrived too old to play");
      else
        report.violate(
          promise,
          arrival.atMs,
          `${listener.name} got ${idOf(arrival)} of ${term}, ${Math.round(arrival.atMs - sinceMs)} ms after a successor was played`,
        );
    }
  }
}

const stalledMs = (record: Record, span: Span) => record.stalls.reduce((sum, stall) => sum + overlapMs(stall, span), 0);

/** When audio is owed: from each acknowledged grant until the next is asked for. */
function owedSpans(record: Record): Span[] {
  const grants = grantsOf(record);
  return grants.flatMap((grant, index) =>
    succeeded(grant)
      ? [{ startMs: grant.endMs + FIRST_WORD_MS, endMs: grants[index + 1]?.startMs ?? Number.MAX_VALUE }]
      : [],
  );
}

/** The same for one listener, less the faults in which it is exempt. */
function owedTo(listener: Hearing, record: Record): Span[] {
  let spans = owedSpans(record);
  if (record.judgesHandOffs) spans = spans.slice(0, 1).map(({ startMs }) => ({ startMs, endMs: Number.MAX_VALUE }));
  for (const fault of record.faults.filter(({ exempt }) => exempt.includes(listener.name))) {
    spans = spans.flatMap(({ startMs, endMs }) => [
      { startMs, endMs: Math.min(endMs, fault.startMs) },
      { startMs: Math.max(startMs, fault.endMs), endMs },
    ]);
  }
  return spans.filter(({ startMs, endMs }) => endMs > startMs);
}

function judgeGaps(record: Record, report: Report): void {
  for (const { name, exempt } of record.faults)
    if (exempt.length > 0) report.count(`listeners exempt: ${name}`, exempt.length);
  for (const listener of stayers(record)) {
    const owed = owedTo(listener, record);
    const plays = played(listener);
    const times = plays.map(({ atMs }) => atMs);
    if (times.length === 0) report.violate("gap", listener.startMs, `${listener.name} heard nothing`);
    for (const [index, startMs] of times.entries()) {
      const silence = { startMs, endMs: times[index + 1] ?? listener.endMs };
      if (silence.endMs - startMs < 40) continue;
      const gapMs = Math.max(0, ...owed.map((span) => overlapMs(span, silence)));
      const handOff = record.judgesHandOffs && (plays[index + 1]?.grant ?? 0) > (plays[index]?.grant ?? 0);
      report.gap(silence, listener.kind, gapMs);
      if (handOff) report.most("longest silence at a hand-off, ms", gapMs);
      if (gapMs <= MAX_GAP_MS) continue;
      const ownMs = stalledMs(record, silence);
      const what = `${listener.name} heard nothing for ${Math.round(gapMs)} ms; the checker stalled for ${Math.round(ownMs)}`;
      report.violate(gapMs - ownMs > MAX_GAP_MS ? (handOff ? "hand-off" : "gap") : "undecided", silence.endMs, what);
    }
  }
}

const within = (inner: Span, outer: Span) => inner.startMs >= outer.startMs && inner.endMs <= outer.endMs;

function judgeComingAndGoing(record: Record, report: Report): void {
  const owed = owedSpans(record);
  for (const listener of record.listeners) {
    const staleMs = (listener.arrivals.at(-1)?.atMs ?? 0) - listener.endMs;
    if (staleMs > 0) report.most("audio after a listener fell silent, ms", staleMs);
    if (staleMs > MAX_STALE_MS)
      report.violate("stale audio", listener.endMs, `${listener.name} got audio ${Math.round(staleMs)} ms later`);
    const [join] = listener.joins;
    if (!join) continue;
    const wait = { startMs: join.atMs, endMs: join.atMs + MAX_FIRST_FRAME_MS };
    const heardMs = played(listener)[0]?.atMs ?? Number.MAX_VALUE;
    // A newcomer has no standby yet, so a fault may cost it a second join.
    const disturbed = record.faults.some((fault) => !fault.unheard && overlapMs(fault, wait) > 0);
    if (disturbed || !within(wait, listener) || !owed.some((span) => within(wait, span))) continue;
    report.count("first frames timed");
    if (heardMs > wait.endMs) report.violate("first frame", join.atMs, `${listener.name} joined, and did not hear`);
  }
}

/** Between faults nearly every frame must be played, and by the SDK every frame of an operation that is unheard. */
function judgeDelivery(record: Record, report: Report): void {
  const owed = owedSpans(record);
  const grants = grantsOf(record);
  const frames = record.sent.flatMap((frame) => {
    const life = { startMs: frame.atMs, endMs: frame.atMs + MAX_AGE_MS };
    const grant = grants.findLast((call) => call.endMs < frame.atMs);
    if (!owed.some((span) => within(life, span)) || grant?.body.floor?.grant !== frame.grant) return [];
    return [{ id: idOf(frame), life, fault: record.faults.find((fault) => overlapMs(fault, life) > 0) }];
  });
  let [allDue, allMissed] = [0, 0];
  for (const listener of stayers(record)) {
    const plays = played(listener);
    const ids = new Set(plays.map(idOf));
    const hearing = { startMs: plays[0]?.atMs ?? Number.MAX_VALUE, endMs: listener.endMs };
    const due = frames.filter(({ life }) => within(life, hearing));
    const lost = due.filter(({ id }) => !ids.has(id));
    for (const { id, life, fault } of lost) {
      if (fault?.unheard && listener.kind === "sdk")
        report.violate("delivery", life.endMs, `${listener.name} lost ${id}`);
    }
    const healthy = due.filter(({ fault }) => !fault).length;
    const missed = lost.filter(({ fault }) => !fault).length;
    if (missed > healthy * (1 - LEAST_DELIVERED_TO_ONE))
      report.violate("delivery", 0, `${listener.name} missed ${missed} of ${healthy} frames between faults`);
    allDue += healthy;
    allMissed += missed;
  }
  report.count("frames due between faults", allDue);
  report.count("frames missed between faults", allMissed);
  if (allMissed > allDue * (1 - LEAST_DELIVERED))
    report.violate("delivery", 0, `${allMissed} of ${allDue} frames were missed between faults`);
}

function judgeLatency(record: Record, ageMs: (arrival: Arrival) => number, report: Report): void {
  const healthy = ({ atMs }: Arrival) =>
    !record.faults.some((fault) => atMs >= fault.startMs && atMs <= fault.endMs + MAX_AGE_MS);
  const ages = Float64Array.from(record.listeners.flatMap(played).filter(healthy), ageMs).sort();
  const p99Ms = ages[Math.floor(ages.length * 0.99)] ?? 0;
  report.count("healthy latency, p50 ms", Math.round(ages[ages.length >> 1] ?? 0));
  report.count("healthy latency, p99 ms", Math.round(p99Ms));
  if (p99Ms >= MAX_P99_MS) report.violate("latency", 0, `p99 is ${Math.round(p99Ms)} ms`);
}
