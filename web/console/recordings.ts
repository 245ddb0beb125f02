import { ApiError, call, path, type Recording, type Room, readAgain } from "./api.js";
import { ask } from "./dialogs.js";
import { legible, searchKey } from "./names.js";
import { find } from "./page.js";
import { button, type Column, count, fill, toned } from "./table.js";

const SHOWN = 10;
const FETCHED = 100;

const search = find<HTMLInputElement>("#search");

function state({ state, file, awaited, trouble }: Recording): HTMLElement {
  if (state === "recording" || state === "finishing")
    return trouble ? toned("warn", "in trouble") : toned("good", state);
  if (file.whole) return toned("good", "whole");
  const causes = [
    file.missing_frames > 0 && `lacks ${count(file.missing_frames, "frame")}`,
    file.unwatched_ms > 0 && `unconfirmed for ${Math.ceil(file.unwatched_ms / 1000)} s`,
    awaited.length > 0 && `waits for ${awaited.join(", ")}`,
  ];
  return toned("warn", `not whole: ${causes.filter(Boolean).join("; ")}`);
}

function length({ file }: Recording): string {
  const seconds = Math.round(file.duration_ms / 1000);
  return file.audio ? `${Math.floor(seconds / 60)} min ${seconds % 60} s` : "";
}

async function newestOf(room: string): Promise<Recording[]> {
  return (await call<{ recordings: Recording[] }>("GET", path`/v1/recordings?room=${room}&limit=${FETCHED}`))
    .recordings;
}

/** The newest, and those of the room whose whole name is searched for. A search need not be a valid name. */
export async function fetchRecordings(): Promise<Recording[]> {
  const room = search.value.trim();
  const lists = await Promise.all([newestOf(""), room ? newestOf(room).catch(() => []) : []]);
  return [...new Map(lists.flat().map((recording) => [recording.id, recording])).values()];
}

export function showRecordings(recordings: Recording[]): void {
  const columns: Column<Recording>[] = [
    ["Room", ({ room }) => legible(room)],
    ["Started", ({ started_at_ms }) => new Date(started_at_ms).toLocaleString()],
    ["State", state],
    ["Length", length],
    ["File", ({ file }) => file.audio],
    ["Trouble", ({ trouble }) => toned("bad", trouble)],
  ];
  const found = recordings
    .filter(({ room }) => searchKey(room).includes(searchKey(search.value.trim())))
    .sort((a, b) => Number(b.trouble !== "") - Number(a.trouble !== ""));
  find("#recorded").hidden = found.length === 0;
  fill(find("#recordings"), columns, found.slice(0, SHOWN));
}

function askToRecord(room: Room, title: string): void {
  const starts = !room.recording;
  const target = path`/v1/rooms/${room.name}/recording`;
  ask({
    dialog: "confirm",
    title,
    explanation: starts ? "Stagecast does not tell its speakers or listeners." : "The room goes on.",
    async change() {
      const { recording, recording_revision } = await readAgain(room);
      if (recording_revision !== room.recording_revision && Boolean(recording) !== starts)
        throw new ApiError(
          409,
          "Somebody has started or stopped a recording meanwhile. Close this, and open it again.",
        );
      if (starts) await call("PUT", target, { expected_revision: recording_revision });
      else await call("DELETE", `${target}?expected_revision=${recording_revision}`);
    },
    isDone: async () => Boolean((await readAgain(room)).recording) === starts,
  });
}

/** `shown` gives the room as the page shows it at that moment. */
export function recordButton(shown: () => Room): HTMLElement {
  const action = shown().recording ? "Stop recording" : "Record";
  const label = `${action} ${legible(shown().name)}`;
  return button(action, label, () => askToRecord(shown(), `${label}?`));
}
