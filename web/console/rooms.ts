import { ApiError, type Cluster, call, type Overview, path, type Room, type RoomNow } from "./api.js";
import { isOverBitrate, rate } from "./bitrate.js";
import { ask } from "./dialogs.js";
import { askToFreeFloor, askToPassFloor } from "./floor.js";
import { legible } from "./names.js";
import { find, refreshNow, say } from "./page.js";
import { recordButton } from "./recordings.js";
import { canBeJoined } from "./seats.js";
import { askForStage, grantee, isCuedInVain, nameOf, people } from "./stage.js";
import { button, type Column, count, element, fill, toned } from "./table.js";

const PAGE = 10;

const search = find<HTMLInputElement>("#search");
let offset = 0;

function air({ air, listeners, room, unprotected }: RoomNow): HTMLElement {
  const tone = listeners > 0 ? "bad" : "warn";
  return {
    on_air: unprotected ? toned("warn", "on air, unprotected") : toned("good", "on air"),
    late: toned(tone, "late"),
    silent: toned(tone, "silent"),
    lost: toned(tone, "not connected"),
    none: toned("faint", room.floor.pending ? "changing hands" : "off"),
    unknown: toned("warn", "unknown"),
  }[air];
}

function reach(now: RoomNow, cluster: Cluster): HTMLElement {
  return canBeJoined(now.room, cluster) ? air(now) : toned("bad", `${air(now).textContent}; nobody can join`);
}

function floorOf(now: RoomNow): string | HTMLElement {
  const holder = nameOf(now.holder) || "free";
  if (!now.room.cue_at_ms) return holder;
  const both = `${holder}; ${grantee(now.room)} is cued`;
  return isCuedInVain(now) ? toned("warn", `${both}, but not connected`) : both;
}

function bitrate(now: RoomNow): string | HTMLElement {
  if (now.air !== "on_air") return "";
  return isOverBitrate(now) ? toned("warn", rate(now.bitrate_kbit)) : rate(now.bitrate_kbit);
}

function egress({ air, bitrate_kbit, listeners }: RoomNow, counted: boolean): string {
  return air === "on_air" ? (counted ? "" : "at least ") + rate(bitrate_kbit * listeners) : "";
}

/** Undefined if there is none. */
async function idOfRoom(name: string): Promise<number | undefined> {
  try {
    return (await call<Room>("GET", path`/v1/rooms/${name}`)).id;
  } catch (error) {
    if (error instanceof ApiError && error.status === 404) return undefined;
    throw error;
  }
}

function askForEnd({ room: { name, id }, listeners }: RoomNow): void {
  const counted = count(listeners, "listener");
  const audience =
    silent.length === 0 ? counted : `all its listeners (${counted} counted, with no answer from ${silent.join(", ")})`;
  ask({
    dialog: "confirm",
    title: `End ${legible(name)}?`,
    explanation: `This disconnects its speakers and ${audience}, and cannot be undone.`,
    change: () => call("DELETE", path`/v1/rooms/${name}?expected_id=${id}`),
    isDone: async () => (await idOfRoom(name)) !== id,
  });
}

function controls(now: RoomNow): HTMLElement {
  const { floor } = now.room;
  const name = legible(now.room.name);
  const pass = button("Pass floor", `Pass the floor of ${name}`, () => askToPassFloor(latest(now)));
  const stage = button("Stage", `Set the stage of ${name}`, () => askForStage(() => latest(now)));
  const free = button("Free floor", `Free the floor of ${name}`, () => askToFreeFloor(latest(now)));
  const record = recordButton(() => latest(now).room);
  const end = button("End", `End ${name}`, () => askForEnd(latest(now)));
  Object.assign(free, { disabled: floor.speaker === "" });
  return element("span", pass, " ", stage, " ", free, " ", record, " ", end);
}

function atLeast(listeners: number): string {
  return listeners === 0 ? "?" : `at least ${listeners.toLocaleString("en")}`;
}

let shown: RoomNow[] = [];
let silent: string[] = [];

/** A button outlives the refresh that made it. */
function latest(now: RoomNow): RoomNow {
  return shown.find(({ room }) => room.name === now.room.name) ?? now;
}

export function fetchRooms(): Promise<Overview> {
  return call("GET", path`/v1/overview?search=${search.value.trim()}&offset=${offset}&limit=${PAGE}`);
}

export function showRooms({ rooms, next, silent_cells }: Overview, cluster: Cluster): void {
  const columns: Column<RoomNow>[] = [
    ["Room", ({ room }) => legible(room.name)],
    ["Air", (now) => reach(now, cluster)],
    ["Floor", floorOf],
    ["Connected speakers", (now) => people(now).map(legible).join(", ")],
    ["Listeners", ({ listeners }) => (silent_cells.length === 0 ? listeners : atLeast(listeners))],
    ["Bitrate", bitrate],
    ["Audio out", (now) => egress(now, silent_cells.length === 0)],
    ["Cells", ({ room }) => room.cells.join(", ") || "any"],
    ["", controls],
  ];
  shown = rooms;
  silent = silent_cells;
  fill(find("#rooms"), columns, rooms);
  const none = offset > 0 ? "No more rooms" : search.value.trim() ? "No room's name contains that" : "No rooms";
  say("#page", rooms.length > 0 ? `${offset + 1} to ${offset + rooms.length}` : none);
  find<HTMLButtonElement>("#previous").disabled = offset === 0;
  find<HTMLButtonElement>("#next").disabled = next === 0;
}

function turnTo(first: number): void {
  offset = Math.max(0, first);
  refreshNow();
}

search.oninput = () => turnTo(0);
find("#previous").onclick = () => turnTo(offset - PAGE);
find("#next").onclick = () => turnTo(offset + PAGE);
find("#new-room").onclick = () => {
  let room = "";
  let key = "";
  const create = () => call("POST", "/v1/rooms", { room }, key);
  ask({
    dialog: "create",
    title: "New room",
    explanation: "",
    async change(field) {
      room = field("room");
      key = crypto.randomUUID();
      await create();
      search.value = room; // An empty room would be pages away.
      offset = 0;
    },
    async isDone() {
      if ((await idOfRoom(room)) === undefined) return false;
      await create(); // Only the answer under our key tells whose room that is.
      return true;
    },
  });
};
