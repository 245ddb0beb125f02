import { ApiError, call, path, type Recording, type Room, readAgain } from "./api.js";
import { ask } from "./dialogs.js";
import { legible } from "./names.js";
import { find } from "./page.js";
import { button, type Column, count, fill, toned } from "./table.js";

const NEWEST = 10;

function state({ state, file, awaited }: Recording): HTMLElement {
  if (state === "recording" || state === "finishing") return toned("good", state);
  if (file.whole) return toned("good", "whole");
  const causes = [
    file.missing_frames > 0 && `lacks ${count(file.missing_frames, "frame")}`,
    file.unwatched_ms > 0 && `no recorder for ${Math.ceil(file.unwatched_ms / 1000)} s`,
    awaited.length > 0 && `waits for ${awaited.join(", ")}`,
  ];
  return toned("warn", `not whole: ${causes.filter(Boolean).join("; ")}`);
}

function length({ file }: Recording): string {
  const seconds = Math.round(file.duration_ms / 1000);
  return file.audio ? `${Math.floor(seconds / 60)} min ${seconds % 60} s` : "";
}

export async function fetchRecordings(): Promise<Recording[]> {
  return (await call<{ recordings: Recording[] }>("GET", path`/v1/recordings?limit=${NEWEST}`)).recordings;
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
  find("#recorded").hidden = recordings.length === 0;
  fill(find("#recordings"), columns, recordings);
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
