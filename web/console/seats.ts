import type { Cell, Cluster, Node, Room } from "./api.js";
import { isCounted } from "./drains.js";

/** A cell's seats are only those of its servers that take listeners. */
export function hasFreeSeat({ listeners, seats }: Cell): boolean {
  return listeners < seats;
}

export function canBeJoined(room: Room, { cells }: Cluster): boolean {
  return cells.some((cell) => hasFreeSeat(cell) && (room.cells.length === 0 || room.cells.includes(cell.name)));
}

/** The listeners of a cell or a voice server, out of the seats that it offers. */
export function seated(part: Cell | Node, cluster: Cluster): string {
  if ("roles" in part && !part.roles.includes("voice")) return "";
  const listeners = isCounted(part, cluster) ? part.listeners.toLocaleString("en") : "?";
  const seats = "roles" in part && !takesListeners(part, cluster) ? 0 : part.seats;
  return `${listeners} of ${seats.toLocaleString("en")}`;
}

function takesListeners(node: Node, { cells }: Cluster): boolean {
  return node.health !== "down" && !node.drain_by_ms && !cells.find(({ name }) => name === node.cell)?.drain_by_ms;
}
