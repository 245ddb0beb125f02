/** The judge passes a clean record, and names each violation that is planted in it. */
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Arrival, Call, Hearing, Knock, Record, Roster } from "../check/record.js";
import { type Promised, Report } from "../check/report.js";

const floor = (grant: number, speaker: string) => ({ cells: [], floor: { grant, speaker, pending: false } });

function call(kind: Call["kind"], startMs: number, rest: Partial<Call>): Call {
  return {
    kind,
    room: "final",
    key: `${startMs}`,
    startMs,
    endMs: startMs + 10,
    attempts: 1,
    status: 200,
    body: {},
    ...rest,
  };
}

const fault = (unheard: boolean) => ({ name: "", nodes: [], startMs: 390, endMs: 500, exempt: [], unheard });
const deadCell = (exempt: string[]) => ({ ...fault(false), endMs: 1200, exempt });

const roster = (names: string[], rest: Partial<Roster> = {}): Roster => ({
  startMs: 1000,
  endMs: 1010,
  listed: names.map((participant) => ({ participant, server: "voice-1" })),
  unlistedCells: [],
  count: 2,
  uncountedCells: [],
  ...rest,
});
const knock = (answer: Knock["answer"], audio: number): Knock => ({ name: "knock", atMs: 1000, answer, audio });

/** Ana speaks until second 2 under grant 5, and Bo from 2.1 to 4 under grant 7. Lane A's broker changes at second 1. */
function clean() {
  const sent = Array.from({ length: 200 }, (_, n) => ({
    ...(n < 100 ? { speaker: "ana", grant: 5 } : { speaker: "bo", grant: 7 }),
    atMs: n * 20,
    sequence: n,
    checksum: n,
  })).filter(({ atMs }) => atMs < 2000 || atMs >= 2100);
  const listener = (name: string): Hearing => ({
    name,
    kind: "resident",
    startMs: 0,
    endMs: 4000,
    joins: [{ atMs: 0, cell: "cell-1", generation: 9 }],
    seats: [{ atMs: -10_000, server: "voice-1" }],
    arrivals: sent.map(({ atMs, grant, sequence, checksum }) => {
      return { atMs: atMs + 5, grant, sequence, checksum, lane: 0, brokerEpoch: atMs < 1000 ? 1 : 6, verdict: "play" };
    }),
  });
  const calls = [
    call("create", -100, { body: floor(4, "") }),
    call("grant", -50, { participant: "ana", body: floor(5, "ana") }),
    call("grant", 2000, { participant: "bo", body: floor(7, "bo") }),
    call("find", 3000, { participant: "fan", body: { generation: 9, server: "voice-1" } }),
  ];
  const events = ["room_created", "floor_granted", "floor_granted"].map((type) => ({ type, room: "final" }));
  const final = { listed: ["fan", "other"], count: 2, events };
  const fan = listener("fan");
  const record: Record = {
    room: "final",
    judgesHandOffs: false,
    sent,
    listeners: [fan, listener("other")],
    calls,
    faults: [],
    stalls: [],
    mishaps: [],
    named: ["fan"],
    rosters: [],
    knocks: [],
    findings: [],
    final,
  };
  const change = (index: number, changes: Partial<Arrival>) => Object.assign(fan.arrivals[index] ?? {}, changes);
  const repeat = (index: number, changes: Partial<Arrival>) => {
    const original = fan.arrivals[index];
    assert(original);
    fan.arrivals.push({ ...original, ...changes });
    fan.arrivals.sort((a, b) => a.atMs - b.atMs);
  };
  /** Bo's first word comes this long after Ana's last, and the grant's answer just before. */
  const slowHandOff = (silenceMs: number, judgesHandOffs: boolean) => {
    const firstMs = 1980 + silenceMs;
    Object.assign(calls[2] ?? {}, { endMs: firstMs - 10 });
    fan.arrivals = fan.arrivals.filter(({ atMs }) => atMs < 2000 || atMs > firstMs);
    record.judgesHandOffs = judgesHandOffs;
  };
  return { slowHandOff, record, calls, final, fan, change, repeat };
}

type Plant = (parts: ReturnType<typeof clean>) => unknown;

const PLANTS: [string, Promised[], Plant][] = [
  ["nothing", [], () => {}],
  ["a fenced frame that is too old to play", [], ({ repeat }) => repeat(99, { atMs: 2500, verdict: "old" })],
  [
    "a fenced frame that is past its own short life",
    [],
    ({ repeat }) => repeat(99, { atMs: 2110, verdict: "old", lifeUs: 130_000 }),
  ],
  [
    "a fenced frame that only the gate took to be past it",
    ["speaker fence"],
    ({ repeat }) => repeat(99, { atMs: 2110, verdict: "old", lifeUs: 131_000 }),
  ],
  [
    "a fenced frame that another listener played past its own short life",
    ["speaker fence"],
    ({ record, fan }) => {
      const arrivals = fan.arrivals.slice(99, 100).map((arrival) => ({ ...arrival, atMs: 2110, lifeUs: 130_000 }));
      record.listeners.push({ ...fan, name: "far", kind: "visitor", startMs: 1990, endMs: 2120, arrivals });
    },
  ],
  ["a duplicate", ["order"], ({ repeat }) => repeat(10, { atMs: 210 })],
  [
    "two frames swapped",
    ["order"],
    ({ change }) => [change(10, { sequence: 11, checksum: 11 }), change(11, { sequence: 10, checksum: 10 })],
  ],
  ["a changed payload", ["bytes"], ({ change }) => change(10, { checksum: -1 })],
  ["a frame played late", ["age"], ({ change }) => change(194, { atMs: 4381 })],
  ["a gap of 520 ms", ["gap", "delivery"], ({ fan }) => fan.arrivals.splice(20, 25)],
  ["a listener that never hears again", ["gap", "delivery"], ({ fan }) => fan.arrivals.splice(120)],
  [
    "a gap in a dead cell",
    [],
    ({ fan, record }) => [fan.arrivals.splice(20, 35), record.faults.push(deadCell(["fan"]))],
  ],
  [
    "a gap beside a dead cell",
    ["gap"],
    ({ fan, record }) => [fan.arrivals.splice(20, 35), record.faults.push(deadCell(["other"]))],
  ],
  [
    "a gap that outlasts a dead cell",
    ["gap", "delivery"],
    ({ fan, record }) => [fan.arrivals.splice(20, 70), record.faults.push(deadCell(["fan"]))],
  ],
  [
    "a gap in which the checker stalled",
    ["undecided", "delivery"],
    ({ fan, record }) => [fan.arrivals.splice(20, 25), record.stalls.push({ startMs: 400, endMs: 800 })],
  ],
  [
    "a fenced speaker's frame that only the gate stopped",
    ["speaker fence"],
    ({ repeat }) => repeat(99, { atMs: 2110, verdict: "fenced" }),
  ],
  [
    "a fenced frame played after another listener played the successor",
    ["speaker fence"],
    ({ fan, change }) => [fan.arrivals.splice(100, 2), change(99, { atMs: 2110 })],
  ],
  ["a fenced broker's frame", ["broker fence"], ({ repeat }) => repeat(49, { atMs: 1010, verdict: "duplicate" })],
  [
    "a frame of somebody without the floor",
    ["floor"],
    ({ record }) => Object.assign(record.sent[3] ?? {}, { speaker: "cy" }),
  ],
  ["two holders of one grant", ["floor"], ({ calls }) => calls.push(call("read", 3000, { body: floor(7, "cy") }))],
  [
    "a slow path",
    ["latency"],
    ({ record }) =>
      record.sent.map((frame) => Object.assign(frame, { atMs: frame.atMs - (frame.sequence > 150 ? 250 : 0) })),
  ],
  ["a lost room", ["durable"], ({ calls }) => calls.push(call("read", 3000, { status: 404 }))],
  ["a lost grant", ["durable"], ({ calls }) => calls.push(call("read", 3000, { body: floor(5, "ana") }))],
  [
    "lost cells",
    ["durable"],
    ({ calls, final }) => [
      calls.push(call("assign", 2900, { cells: ["cell-1"] }), call("read", 3000, { body: floor(7, "bo") })),
      final.events.push({ type: "cells_assigned", room: "final" }),
    ],
  ],
  [
    "a lost assignment",
    ["durable"],
    ({ calls }) => calls.push(call("find", 3100, { participant: "fan", body: { generation: 0 } })),
  ],
  ["a lost event", ["durable"], ({ final }) => final.events.pop()],
  [
    "a retry that applied again",
    ["once"],
    ({ calls }) => calls.push(call("grant", 3000, { key: "-50", participant: "ana", body: floor(8, "ana") })),
  ],
  ["a call without an answer", ["answer"], ({ calls }) => calls.push(call("read", 3000, { status: 0 }))],
  ["a ghost on the list", ["whole join"], ({ final }) => final.listed.push("ghost")],
  ["a listener off the list", ["whole join"], ({ final }) => final.listed.pop()],
  ["audio without a receipt", ["whole join"], ({ fan }) => fan.joins.pop()],
  ["a lost frame", ["delivery"], ({ fan }) => fan.arrivals.splice(20, 1)],
  ["a frame lost in a crash", [], ({ fan, record }) => [fan.arrivals.splice(20, 1), record.faults.push(fault(false))]],
  [
    "a frame that the SDK lost in a drain",
    ["delivery"],
    ({ fan, record }) => [Object.assign(fan, { kind: "sdk" }).arrivals.splice(20, 1), record.faults.push(fault(true))],
  ],
  [
    "a join that stays silent",
    ["first frame"],
    ({ fan, record }) =>
      record.listeners.push({
        ...fan,
        name: "late",
        kind: "visitor",
        joins: [{ atMs: 500, cell: "cell-1", generation: 9 }],
        arrivals: [],
      }),
  ],
  ["audio to somebody long gone", ["stale audio"], ({ repeat }) => repeat(194, { atMs: 14_001, verdict: "old" })],
  ["a canary among the listeners", ["whole join"], ({ record }) => record.named.push("canary")],
  [
    "a limit that is not kept",
    ["as documented"],
    ({ record }) => record.findings.push({ atMs: 0, what: "a long name", got: 201, documented: 400 }),
  ],
  ["a hand-off with 480 ms of silence", [], ({ slowHandOff }) => slowHandOff(480, true)],
  ["a hand-off with 520 ms of silence", ["hand-off"], ({ slowHandOff }) => slowHandOff(520, true)],
  ["the same where hand-offs are not timed", [], ({ slowHandOff }) => slowHandOff(520, false)],
  [
    "a holder who is cut while a grant is pending, and heard again",
    ["gap"],
    ({ calls, fan, record }) => [
      Object.assign(calls[2] ?? {}, { startMs: 1000 }),
      fan.arrivals.splice(55, 30),
      Object.assign(record, { judgesHandOffs: true }),
    ],
  ],
  ["a full roster", [], ({ record }) => record.rosters.push(roster(["fan", "other"]))],
  ["a listener who is unlisted for a while", ["listing"], ({ record }) => record.rosters.push(roster(["other"]))],
  [
    "an empty roster that names the silent cell",
    [],
    ({ record }) =>
      record.rosters.push(roster([], { count: 0, unlistedCells: ["cell-1"], uncountedCells: ["cell-1"] })),
  ],
  [
    "an empty list that names another cell",
    ["listing"],
    ({ record }) => record.rosters.push(roster([], { unlistedCells: ["cell-2"] })),
  ],
  [
    "a listener who is unlisted just after a failover",
    [],
    ({ fan, record }) => [fan.seats.push({ atMs: 500, server: "voice-2" }), record.rosters.push(roster(["other"]))],
  ],
  ["a low count", ["listing"], ({ record }) => record.rosters.push(roster(["fan", "other"], { count: 1 }))],
  ["a listener listed twice", ["listing"], ({ record }) => record.rosters.push(roster(["fan", "fan", "other"]))],
  [
    "a newcomer who is listed and never acknowledged",
    ["whole join"],
    ({ fan, record }) => [
      record.listeners.push({ ...fan, name: "new", kind: "visitor", endMs: 12_000, joins: [], arrivals: [] }),
      record.rosters.push(roster(["fan", "other", "new"])),
    ],
  ],
  ["a whole refusal", [], ({ record }) => record.knocks.push(knock("OVERLOADED", 0))],
  ["a refusal with audio", ["whole join"], ({ record }) => record.knocks.push(knock("OVERLOADED", 1))],
  [
    "a refusal that is listed",
    ["whole join"],
    ({ record }) => [record.knocks.push(knock("busy", 0)), record.named.push("knock")],
  ],
  ["a full server that says nothing", ["as documented"], ({ record }) => record.knocks.push(knock("none", 0))],
  ["a node that crashed", ["recovery"], ({ record }) => record.mishaps.push("voice-1 ended by itself")],
];

for (const [name, broken, plant] of PLANTS) {
  test(`${name} breaks ${broken[0] ?? "no promise"}`, () => {
    const parts = clean();
    plant(parts);
    assert.deepEqual([...new Set(new Report(parts.record).violations.map(({ promise }) => promise))], broken);
  });
}
