import {
  ApiError,
  type Cell,
  type Cluster,
  call,
  type Drainable,
  type Finding,
  type Node,
  path,
  type Room,
  type Slot,
  session,
} from "./api.js";
import { button, type Column, element, fill, verdict } from "./table.js";

const REFRESH_MS = 1000;

/** Each room shown costs every cell one question at each refresh. */
const ROOMS_SHOWN = 12;

type Kind = "cells" | "nodes";

function find<T extends HTMLElement = HTMLTableElement>(selector: string): T {
  return document.querySelector(selector) as T;
}

function health({ health }: Drainable) {
  return verdict(health === "up", health);
}

function seated({ listeners, seats }: Drainable): string {
  return seats === 0 ? "" : `${listeners.toLocaleString("en")} of ${seats.toLocaleString("en")}`;
}

function drainState(kind: Kind, { name, drain_by_ms }: Drainable): HTMLElement {
  if (drain_by_ms === 0) return button("Drain", `Drain ${name}`, () => askToDrain(kind, name));
  const undo = button("Undrain", `Undrain ${name}`, () => act(() => call("DELETE", path`/v1/${kind}/${name}/drain`)));
  return element("span", `draining by ${new Date(drain_by_ms).toLocaleTimeString()} `, undo);
}

function ofVoiceServer(show: (vitals: Node["vitals"]) => string | number | HTMLElement) {
  return (node: Node) => (node.roles.includes("voice") && node.health === "up" ? show(node.vitals) : "");
}

const CELLS: Column<Cell>[] = [
  ["Cell", (cell) => cell.name],
  ["Health", health],
  [
    "Canary",
    ({ canary = "none" }) =>
      canary === "hearing" || canary === "deaf" ? verdict(canary === "hearing", canary) : canary,
  ],
  ["Listeners", seated],
  ["Weight", (cell) => cell.weight],
  ["", (cell) => drainState("cells", cell)],
];

const NODES: Column<Node>[] = [
  ["Node", (node) => node.name],
  ["Health", health],
  ["Roles", (node) => node.roles.join(", ")],
  ["Cell", (node) => node.cell],
  ["Address", (node) => node.address],
  ["Listeners", seated],
  ["Feed", ofVoiceServer(({ fed }) => verdict(fed, fed ? "alive" : "dead"))],
  ["Load", ofVoiceServer(({ load_percent }) => `${load_percent}%`)],
  ["Frame age", ofVoiceServer(({ frame_age_ms }) => `${frame_age_ms} ms`)],
  ["Drops", ofVoiceServer(({ dropped }) => dropped)],
  ["", (node) => (node.roles.some((role) => role === "voice" || role === "broker") ? drainState("nodes", node) : "")],
];

const ROOMS: Column<Room & { listeners: string | number }>[] = [
  ["Room", (room) => room.name],
  ["Floor", ({ floor }) => (floor.speaker || "free") + (floor.pending ? " (pending)" : "")],
  ["Listeners", (room) => room.listeners],
  ["Cells", (room) => room.cells.join(", ") || "any"],
];

const FINDINGS: Column<Finding>[] = [
  ["Step", ({ step, ok }) => verdict(ok, `${ok ? "✓" : "✗"} ${step}`)],
  ["Finding", (finding) => finding.detail],
];

function slotColumns(nodes: Node[]): Column<Slot>[] {
  const bridges = (lane: string) => nodes.filter((node) => node.lane === lane && node.roles.includes("bridge"));
  return [
    ["Lane", (slot) => slot.lane.toUpperCase()],
    ["Slot", (slot) => slot.id],
    [
      "Broker",
      ({ broker, deposed }) => {
        const isUp = nodes.some((node) => node.name === broker && node.health === "up");
        return verdict(isUp, broker ? broker + (isUp ? "" : " (down)") : deposed ? `fencing ${deposed}` : "vacant");
      },
    ],
    [
      "Bridges up",
      ({ lane }) => {
        const up = bridges(lane).filter((node) => node.health === "up").length;
        return verdict(up === bridges(lane).length, `${up} of ${bridges(lane).length}`);
      },
    ],
    ["Rooms", (slot) => slot.rooms],
  ];
}

async function showCluster(): Promise<void> {
  const cluster = await call<Cluster>("GET", "/v1/cluster");
  const listeners = cluster.cells.reduce((sum, cell) => sum + cell.listeners, 0);
  find("#summary").textContent =
    `Listeners ${listeners.toLocaleString("en")} · rooms ${cluster.rooms.toLocaleString("en")}` +
    ` · barriers pending ${cluster.barriers} · leader ${cluster.leader}`;
  fill(find("#cells"), CELLS, cluster.cells);
  fill(find("#slots"), slotColumns(cluster.nodes), cluster.slots);
  fill(find("#nodes"), NODES, cluster.nodes);
}

async function showRooms(): Promise<void> {
  const after = find<HTMLInputElement>("#rooms-after").value.trim();
  const { rooms } = await call<{ rooms: Room[] }>("GET", path`/v1/rooms?after=${after}&limit=${ROOMS_SHOWN}`);
  const counted = rooms.map(async (room) => {
    // The room may have ended since it was listed.
    const counts = await call<{ listeners: number }>("GET", path`/v1/rooms/${room.name}/counts`).catch(() => null);
    return { ...room, listeners: counts?.listeners ?? "?" };
  });
  fill(find("#rooms"), ROOMS, await Promise.all(counted));
}

function say(selector: string, message: string): void {
  Object.assign(find(selector), { textContent: message, hidden: message === "" });
}

function showLogin(message: string): void {
  session.close();
  find("main").hidden = find("#log-out").hidden = true;
  find("#login").hidden = false;
  find("#summary").textContent = "";
  say("#problem", message);
}

async function refresh(): Promise<void> {
  if (!session.isOpen()) return;
  try {
    await Promise.all([showCluster(), showRooms()]);
    say("#stale", "");
    find("main").hidden = find("#log-out").hidden = !session.isOpen();
    find("#login").hidden = session.isOpen();
  } catch (error) {
    if (error instanceof ApiError && [401, 403].includes(error.status)) showLogin(`Not logged in: ${error.message}`);
    else say("#stale", `This page is out of date: ${(error as Error).message}`);
  }
}

/** Runs what the operator asked for, and shows how it ended. */
async function act(action: () => Promise<unknown>): Promise<void> {
  say("#problem", "");
  await action().catch((error: Error) => say("#problem", error.message));
  await refresh();
}

function onSubmit(selector: string, action: (field: (name: string) => string) => Promise<unknown>): void {
  const form = find<HTMLFormElement>(selector);
  form.onsubmit = (event) => {
    event.preventDefault();
    act(() => action((name) => String(new FormData(form).get(name)).trim()));
  };
}

function askToDrain(kind: Kind, name: string): void {
  const dialog = find<HTMLDialogElement>("#drain");
  find("#drain h2").textContent = `Drain ${name}?`;
  dialog.returnValue = "";
  dialog.onclose = () => {
    const within_ms = 1000 * find<HTMLInputElement>("#drain input").valueAsNumber;
    if (dialog.returnValue === "drain") act(() => call("PUT", path`/v1/${kind}/${name}/drain`, { within_ms }));
  };
  dialog.showModal();
}

onSubmit("#login", async (field) => {
  session.open(field("token"));
  find<HTMLFormElement>("#login").reset();
});

onSubmit("#diagnose", async (field) => {
  fill(find("#findings"), FINDINGS, []);
  const target = path`/v1/rooms/${field("room")}/listeners/${field("participant")}/diagnosis`;
  fill(find("#findings"), FINDINGS, (await call<{ findings: Finding[] }>("GET", target)).findings);
});

find("#log-out").onclick = () => showLogin("");

for (;;) {
  await refresh();
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
}
