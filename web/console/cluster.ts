import type { Cell, Cluster, Node, Slot } from "./api.js";
import { drainControl, isCounted, isJoining, isStopped, standsAside } from "./drains.js";
import { find } from "./page.js";
import { seated } from "./seats.js";
import { type Column, count, fill, toned, verdict } from "./table.js";

const DIRECTORY = { up: "up", unknown: "misses a server", down: "no answer" };

function upOf(nodes: Node[]): HTMLElement {
  const meant = nodes.filter((node) => !isStopped(node));
  const up = meant.filter((node) => node.health === "up").length;
  return verdict(up === meant.length, `${up} of ${meant.length}`);
}

function cellColumns(cluster: Cluster): Column<Cell>[] {
  return [
    ["Cell", (cell) => cell.name],
    ["Directory", ({ health }) => verdict(health === "up", DIRECTORY[health])],
    ["Nodes up", (cell) => upOf(cluster.nodes.filter((node) => node.cell === cell.name))],
    [
      "Canary",
      ({ canary = "none", health }) =>
        canary === "hearing" || canary === "deaf"
          ? verdict(canary === "hearing", canary)
          : health === "up"
            ? canary
            : "?",
    ],
    ["Listeners", (cell) => seated(cell, cluster)],
    ["Weight", (cell) => cell.weight],
    ["Level", (cell) => cell.level],
    ["", (cell) => drainControl(cell, cluster)],
  ];
}

function slotColumns({ nodes }: Cluster): Column<Slot>[] {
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
    ["Bridges up", ({ lane }) => upOf(nodes.filter((node) => node.lane === lane && node.roles.includes("bridge")))],
    ["Rooms", (slot) => slot.rooms],
  ];
}

function buildOf({ build, lowest_level: lowest, highest_level: highest }: Node): string {
  return build && `${build}, ${lowest === highest ? `level ${lowest}` : `levels ${lowest} to ${highest}`}`;
}

function nodeColumns(cluster: Cluster): Column<Node>[] {
  const vital = (show: (vitals: Node["vitals"]) => string | number | HTMLElement) => (node: Node) => {
    if (!node.roles.includes("voice") || node.health !== "up") return "";
    return isCounted(node, cluster) ? show(node.vitals) : "?";
  };
  const health = (node: Node) => {
    if (standsAside(node)) return verdict(false, node.fit.replace("_", " "));
    if (isJoining(node)) return toned("warn", "joining");
    return isStopped(node) ? toned("warn", "stopped") : verdict(node.health === "up", node.health);
  };
  const mayDrain = (node: Node) => node.roles.includes("voice") || node.roles.includes("broker");
  return [
    ["Node", (node) => node.name],
    ["Health", health],
    ["Roles", (node) => node.roles.join(", ")],
    ["Cell", (node) => node.cell],
    ["Address", (node) => node.address],
    ["Build", buildOf],
    ["Listeners", (node) => seated(node, cluster)],
    ["Feed", vital(({ fed }) => verdict(fed, fed ? "alive" : "dead"))],
    ["Load", vital(({ load_percent }) => `${load_percent}%`)],
    ["Frame age", vital(({ frame_age_ms }) => `${frame_age_ms} ms`)],
    ["Drops", vital(({ dropped }) => dropped)],
    ["", (node) => (mayDrain(node) ? drainControl(node, cluster) : "")],
  ];
}

export function showCluster(cluster: Cluster): void {
  const listeners = cluster.cells.reduce((sum, cell) => sum + cell.listeners, 0);
  const silent = cluster.cells.filter((cell) => cell.health === "down").map((cell) => cell.name);
  find("#summary").textContent = [
    count(listeners, "listener") + (silent.length === 0 ? "" : `, not counting ${silent.join(", ")}`),
    count(cluster.rooms, "room"),
    `${count(cluster.barriers, "barrier")} pending`,
    `leader ${cluster.leader}`,
    `level ${cluster.upgrade.level}`,
  ].join(" · ");
  const wellLast = [...cluster.nodes].sort((a, b) => Number(a.health === "up") - Number(b.health === "up"));
  fill(find("#cells"), cellColumns(cluster), cluster.cells);
  fill(find("#slots"), slotColumns(cluster), cluster.slots);
  fill(find("#nodes"), nodeColumns(cluster), wellLast);
}
