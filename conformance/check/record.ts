/** Everything that the clients sent and got. All times are milliseconds on this process's monotonic clock. */
import type { Verdict } from "../client/gate.js";
import type { Reason } from "../client/wire.js";

export interface Span {
  startMs: number;
  endMs: number;
}

export interface Sent {
  speaker: string;
  atMs: number;
  grant: number;
  sequence: number;
  /** Of the payload, the media time and the duration. */
  checksum: number;
}

/** A frame as it arrived, before the gate, with what the gate then made of it. */
export interface Arrival {
  atMs: number;
  grant: number;
  sequence: number;
  checksum: number;
  lane: number;
  brokerEpoch: number;
  /** The age up to which it may be played, if it names one. */
  lifeUs?: number | undefined;
  verdict: Verdict;
}

export interface Join {
  atMs: number;
  cell: string;
  generation: number;
}

export interface Hearing extends Span {
  name: string;
  /** `sdk` is `stagecast listen`, of which only the played frames can be seen. A visitor comes and goes. */
  kind: "resident" | "sdk" | "visitor";
  joins: Join[];
  /** Each change of its server, where we can see that. Empty is none. */
  seats: { atMs: number; server: string }[];
  arrivals: Arrival[];
}

/** The fields of the API's answers that the check reads. */
export interface Body {
  cells?: string[];
  floor?: { grant: number; speaker: string; pending: boolean };
  generation?: number;
  server?: string;
  silent_cells?: string[];
}

/** A call with all its retries. Status 0 means that the outcome stayed open. */
export interface Call extends Span {
  kind: "create" | "grant" | "assign" | "read" | "find";
  room: string;
  key: string;
  participant?: string;
  cells?: string[];
  attempts: number;
  status: number;
  body: Body;
}

export interface Fault extends Span {
  name: string;
  nodes: string[];
  /** The listeners who lose more than the limit on gaps covers. */
  exempt: string[];
  /** The documents say that it costs the SDK's listeners no frame. */
  unheard: boolean;
}

/** An answer to a single question, beside the one that the documents give. */
export interface Finding {
  atMs: number;
  what: string;
  got: unknown;
  documented: unknown;
}

/** One reading of the room's list and count, with the cells that each named as silent. */
export interface Roster extends Span {
  listed: { participant: string; server: string }[];
  unlistedCells: string[];
  count: number;
  uncountedCells: string[];
}

/** A join at a server that is full. */
export interface Knock {
  name: string;
  atMs: number;
  answer: Reason | "welcome" | "busy" | "none";
  /** Datagrams, whether or not it could open them. */
  audio: number;
}

export interface RoomEvent {
  type: string;
  room: string;
}

export interface Record {
  /** The room with the audio. */
  room: string;
  /** Audio is owed through hand-offs too, since no speaker stops before it has lost the floor. */
  judgesHandOffs: boolean;
  sent: Sent[];
  listeners: Hearing[];
  calls: Call[];
  faults: Fault[];
  /** Times in which this process did not run. */
  stalls: Span[];
  /** Nodes that ended by themselves, and waits that never ended. */
  mishaps: string[];
  /** Everybody whom a list of listeners or a presence event has named. */
  named: string[];
  rosters: Roster[];
  knocks: Knock[];
  findings: Finding[];
  /** What the API showed once all had settled. */
  final?: { listed: string[]; count: number; events: RoomEvent[] };
}

export const overlapMs = (a: Span, b: Span): number =>
  Math.max(0, Math.min(a.endMs, b.endMs) - Math.max(a.startMs, b.startMs));
export const succeeded = (call: Call): boolean => call.status === 200 || call.status === 201;
export const played = (listener: Hearing): Arrival[] =>
  listener.arrivals.filter((arrival) => arrival.verdict === "play");

export const stayers = (record: Record): Hearing[] => record.listeners.filter(({ kind }) => kind !== "visitor");

export function groupBy<T, K>(items: T[], keyOf: (item: T) => K): Map<K, T[]> {
  const groups = new Map<K, T[]>();
  for (const item of items) {
    const group = groups.get(keyOf(item));
    if (group) group.push(item);
    else groups.set(keyOf(item), [item]);
  }
  return groups;
}
