import { call, path, type Recording, type Room } from "./api.js";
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

export function recordButton({ name, recording }: Room): HTMLElement {
  const starts = !recording;
  const label = `${starts ? "Record" : "Stop recording"} ${legible(name)}`;
  return button(starts ? "Record" : "Stop recording", label, () =>
    ask({
      dialog: "confirm",
      title: `${label}?`,
      explanation: starts ? "Stagecast does not tell its speakers or listeners." : "The room goes on.",
      change: () => call(starts ? "PUT" : "DELETE", path`/v1/rooms/${name}/recording`),
      isDone: async () => Boolean((await call<Room>("GET", path`/v1/rooms/${name}`)).recording) === starts,
    }),
  );
}
