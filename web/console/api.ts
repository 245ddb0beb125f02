/** The parts of docs/openapi.yaml that the console shows. */
export type Health = "up" | "down" | "unknown";

export interface Drainable {
  name: string;
  health: Health;
  listeners: number;
  seats: number;
  drain_by_ms: number;
}

export interface Cell extends Drainable {
  weight: number;
  level: number;
  /** Only the console says `joining`. */
  canary?: "joining" | "none" | "idle" | "quiet" | "hearing" | "deaf";
}

export interface Node extends Drainable {
  build: string;
  lowest_level: number;
  highest_level: number;
  fit: "unknown" | "fits" | "too_old" | "too_new";
  roles: string[];
  cell: string;
  lane: string;
  address: string;
  vitals: { fed: boolean; load_percent: number; frame_age_ms: number; dropped: number; on_air: number };
}

export interface Slot {
  id: number;
  lane: string;
  broker: string;
  deposed: string;
  rooms: number;
}

export interface Cluster {
  leader: string;
  rooms: number;
  barriers: number;
  drain_revision: number;
  upgrade: { level: number; next: "none" | "replace" | "start" | "upgrade" | "raise"; advice: string };
  cells: Cell[];
  slots: Slot[];
  nodes: Node[];
}

export interface Voice {
  participant: string;
  gain_db: number;
  muted: boolean;
}

export interface Speaker {
  participant: string;
  air: RoomNow["air"];
  sources: { node: string; state: "live" | "waiting" }[];
}

export interface Room {
  name: string;
  id: number;
  recording: number;
  cells: string[];
  floor: { grant: number; speaker: string; pending: boolean };
  cue_at_ms: number;
  stage: Voice[];
  stage_revision: number;
  recording_revision: number;
}

export interface Recording {
  id: number;
  room: string;
  state: "recording" | "finishing" | "provisional" | "finished";
  started_at_ms: number;
  file: { audio: string; duration_ms: number; whole: boolean; missing_frames: number; unwatched_ms: number };
  awaited: string[];
  trouble: string;
}

/** One speaker, or a stage with its voices. */
export interface Holder {
  speaker: string;
  stage: Voice[];
}

export interface RoomNow {
  room: Room;
  /** Whom listeners hear. During a cue, the room's floor already names the successor. */
  holder: Holder;
  air: "on_air" | "late" | "silent" | "lost" | "none" | "unknown";
  unprotected: boolean;
  bitrate_kbit: number;
  listeners: number;
  speakers: string[];
  lost_voices: string[];
}

export interface Overview {
  rooms: RoomNow[];
  next: number;
  dead_air: RoomNow[];
  unusual: RoomNow[];
  silent_cells: string[];
}

export interface Finding {
  step: string;
  ok: boolean;
  detail: string;
}

export class ApiError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

const TOKEN_KEY = "stagecast-admin-token";

/** A little over what a member allows itself. */
const READ_TIMEOUT_MS = 3500;
const WRITE_TIMEOUT_MS = 6000;

export const session = {
  isOpen: () => sessionStorage.getItem(TOKEN_KEY) !== null,
  open: (token: string) => sessionStorage.setItem(TOKEN_KEY, token),
  close: () => sessionStorage.removeItem(TOKEN_KEY),
};

/** Tags a template, and percent-encodes what is put into it. */
export function path(parts: TemplateStringsArray, ...values: (string | number)[]): string {
  return String.raw(parts, ...values.map(encodeURIComponent));
}

/** A write that is sent again under its key applies once, and gets its first answer. */
export async function call<T>(method: string, target: string, body?: object, key?: string): Promise<T> {
  const outcome = method === "GET" ? "" : ", so the change may or may not have been made";
  const response = await fetch(target, {
    method,
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`, ...(key && { "Idempotency-Key": key }) },
    body: body ? JSON.stringify(body) : null,
    signal: AbortSignal.timeout(method === "GET" ? READ_TIMEOUT_MS : WRITE_TIMEOUT_MS),
  }).catch(() => {
    throw new Error(`${location.host} does not answer${outcome}`);
  });
  const answer = await response.json().catch(() => {
    throw new Error(`Something between here and ${location.host} answered ${response.status}${outcome}`);
  });
  if (!response.ok) throw new ApiError(response.status, answer.message);
  return answer;
}

/** The room as it is now. Refuses if its name has gone to a later room. */
export async function readAgain({ name, id }: Room): Promise<Room> {
  const now = await call<Room>("GET", path`/v1/rooms/${name}`);
  if (now.id !== id) throw new ApiError(409, `that room has ended, and "${name}" is now another one`);
  return now;
}
