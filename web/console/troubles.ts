import type { Cluster, Overview, Recording, RoomNow } from "./api.js";
import { isOverBitrate, USUAL_KBIT } from "./bitrate.js";
import { isCounted, isJoined, isStopped, progress, standsAside } from "./drains.js";
import { legible } from "./names.js";
import { find } from "./page.js";
import { hasFreeSeat } from "./seats.js";
import { count, show, toned } from "./table.js";

/** As in the LoopSaturated alert. */
const SATURATED_PERCENT = 85;

/** Beyond this many, a line gives only the number. The tables have the rest. */
const NAMED = 6;

function some(names: string[]): string {
  return names.slice(0, NAMED).join(", ") + (names.length > NAMED ? ` and ${names.length - NAMED} more` : "");
}

/** One line about all the parts that a test picks, or none. */
function about<T extends { name: string }>(parts: T[], test: (part: T) => boolean, line: (names: string) => string) {
  const names = parts.filter(test).map(({ name }) => legible(name));
  return names.length === 0 ? [] : [line(some(names))];
}

function whyDead({ holder: { speaker, stage }, air }: RoomNow): string {
  if (stage.length > 0 && stage.every(({ muted }) => muted)) return "every voice of its stage is muted";
  const sound = air === "late" ? "sends audio that comes late" : "has sent only silence for over 10 s";
  return `${stage.length > 0 ? "its stage" : legible(speaker)} ${air === "lost" ? "is not connected" : sound}`;
}

function lostVoices(rooms: RoomNow[]): string[] {
  return rooms
    .filter(({ lost_voices }) => lost_voices.length > 0)
    .slice(0, NAMED)
    .map(
      (now) => `On the stage of ${legible(now.room.name)}, but not connected: ${some(now.lost_voices.map(legible))}.`,
    );
}

function recordingFaults(recordings: Recording[]): string[] {
  return about(
    recordings.map((recording) => ({ ...recording, name: recording.room })),
    ({ state, trouble }) => state !== "finished" && trouble !== "",
    (names) => `Trouble with the recording of ${names}. The table of recordings says what.`,
  );
}

/** What listeners notice, or will with the next failure. The worst comes first. */
function faults(cluster: Cluster, { dead_air, unusual, silent_cells }: Overview): string[] {
  const { cells, nodes, slots } = cluster;
  const dead = dead_air
    .slice(0, NAMED)
    .map((now) => `Dead air in ${legible(now.room.name)}, for ${count(now.listeners, "listener")}: ${whyDead(now)}.`);
  const more = dead_air.slice(NAMED).map(({ room }) => legible(room.name));
  const noSeat = cells.some(({ seats }) => seats > 0) ? "every seat is taken" : "every voice server is drained or down";
  return [
    ...(cells.some(hasFreeSeat) ? [] : [`Nobody can join: ${noSeat}.`]),
    ...dead,
    ...(cluster.upgrade.next === "replace" ? [cluster.upgrade.advice] : []),
    ...(more.length === 0 ? [] : [`Dead air in smaller rooms too, such as ${more.slice(0, NAMED).join(", ")}.`]),
    ...lostVoices(unusual),
    ...about(
      cells,
      (cell) => cell.canary === "deaf",
      (names) => `Newcomers get no audio in ${names}: the canary is deaf.`,
    ),
    ...about(
      cells,
      (cell) => cell.health === "down" || (cell.health === "up" && silent_cells.includes(cell.name)),
      (names) => `No answer from the directory of ${names}. Its listeners are not counted, and it may take no joins.`,
    ),
    ...about(
      cells,
      (cell) => cell.health === "unknown",
      (names) => `The directory of ${names} does not hear all its servers, so its counts may be wrong.`,
    ),
    ...about(
      nodes,
      (node) => node.health === "down" && !isStopped(node) && !standsAside(node),
      (names) => `Down: ${names}.`,
    ),
    ...about(
      nodes,
      (node) => node.health === "unknown",
      (names) => `Out of reach: ${names}.`,
    ),
    ...about(
      nodes,
      (node) => node.roles.includes("voice") && node.health === "up" && isCounted(node, cluster) && !node.vitals.fed,
      (names) => `No audio reaches ${names}.`,
    ),
    ...slots
      .filter(({ broker }) => broker === "")
      .map(({ id, lane }) => `Slot ${id} of lane ${lane.toUpperCase()} has no broker, so its rooms have one lane.`),
  ];
}

function notes(cluster: Cluster, { unusual }: Overview): string[] {
  const { next, advice } = cluster.upgrade;
  return [
    ...(next === "none" || next === "replace" ? [] : [`An upgrade is under way. ${advice}`]),
    ...about(
      cluster.nodes,
      (node) => node.vitals.load_percent > SATURATED_PERCENT,
      (names) => `Over ${SATURATED_PERCENT}% busy: ${names}.`,
    ),
    ...about(
      cluster.cells,
      (cell) => cell.seats > 0 && !hasFreeSeat(cell),
      (names) => `Full: ${names}.`,
    ),
    ...about(
      unusual.filter(isOverBitrate).map(({ room }) => room),
      () => true,
      (names) => `Far over the ${USUAL_KBIT} kbit/s that a cluster is sized by: ${names}. Lower the encoder's bitrate.`,
    ),
    ...about(
      unusual.map(({ room }) => room),
      (room) => room.floor.pending,
      (names) => `The floor is changing hands in ${names}.`,
    ),
    ...about(
      unusual.filter(({ unprotected }) => unprotected).map(({ room }) => room),
      () => true,
      (names) => `The speaker comes in through one machine only in ${names}. Connect a second encoder to another.`,
    ),
    ...[...cluster.cells, ...cluster.nodes.filter((node) => !isJoined(node))]
      .filter((part) => part.drain_by_ms !== 0)
      .slice(0, NAMED)
      .map((part) => `${part.name} is ${progress(part, cluster)}.`),
  ];
}

export function showTroubles(cluster: Cluster, overview: Overview, recordings: Recording[]): void {
  const bad = [...faults(cluster, overview), ...recordingFaults(recordings)].map((line) => toned("bad", line, "li"));
  const lines = [...bad, ...notes(cluster, overview).map((line) => toned("warn", line, "li"))];
  show(find("#troubles"), lines.length > 0 ? lines : [toned("good", "Nothing is wrong.", "li")]);
  document.title = `${bad.length > 0 ? `(${bad.length}) ` : ""}Stagecast console`;
}
