import { ApiError, type Cell, type Cluster, call, type Node, path, type Slot } from "./api.js";
import { ask } from "./dialogs.js";
import { button, count, element, toned } from "./table.js";

/** A drain moves only listeners and slots, so a node with any other role runs on after it. */
function stopsWhenDrained(node: Node): boolean {
  return node.roles.every((role) => role === "voice" || role === "broker");
}

/** A server that came with a join token has a deadline of 1 until it is ready. */
export function isJoining(node: Node): boolean {
  return isJoined(node) && node.drain_by_ms === 1;
}

/** Whether it came with a join token. Such servers come and go with the load, which is no trouble. */
export function isJoined({ name }: Node): boolean {
  return /^joined-[0-9a-f]{24}$/.test(name);
}

/** Its build lacks the level in force, so it runs and does no work. */
export function standsAside({ fit }: Node): boolean {
  return fit === "too_old" || fit === "too_new";
}

/** Whether it is down because its drain has ended. */
export function isStopped(node: Node): boolean {
  const mayHaveEnded = node.drain_by_ms <= Date.now() || isJoined(node);
  return node.health === "down" && node.drain_by_ms !== 0 && mayHaveEnded && stopsWhenDrained(node);
}

/** Only its cell's directory knows a voice server's listeners and figures, and only while it hears that server. */
export function isCounted(part: Cell | Node, { cells }: Cluster): boolean {
  if (!("roles" in part)) return part.health === "up";
  if (!part.roles.includes("voice")) return true;
  return part.health !== "unknown" && cells.some((cell) => cell.name === part.cell && cell.health !== "down");
}

/** How far a drain has got, or nothing if there is none. */
export function progress(part: Cell | Node, cluster: Cluster): string {
  if (part.drain_by_ms === 0) return "";
  const isNode = "roles" in part;
  if (isNode && isJoining(part)) return "not ready yet";
  if (isNode && isStopped(part)) return isJoined(part) ? "has left" : "drained and stopped";
  const deadline = new Date(part.drain_by_ms).toLocaleTimeString();
  if (!isCounted(part, cluster)) return `draining by ${deadline}, progress unknown`;
  const slots = cluster.slots.filter(({ broker, deposed }) => isNode && [broker, deposed].includes(part.name));
  const servers = cluster.nodes.filter((node) => (isNode ? node.name : node.cell) === part.name);
  const onAir = servers.reduce((sum, node) => sum + node.vitals.on_air, 0);
  const left = [count(part.listeners, "listener"), count(slots.length, "slot"), count(onAir, "speaker")];
  const rest = left.filter((each) => !each.startsWith("0 "));
  if (rest.length > 0) return `draining by ${deadline}, ${rest.join(" and ")} left${obstacle(slots, cluster)}`;
  return isNode && stopsWhenDrained(part) ? `drained, stops at ${deadline}` : "drained";
}

/** Why a broker keeps its slots, even past the deadline. */
function obstacle(slots: Slot[], cluster: Cluster): string {
  const isUp = (name: string) => cluster.nodes.some((node) => node.name === name && node.health === "up");
  const takers = cluster.nodes.filter((node) => node.roles.includes("broker") && isUp(node.name) && !node.drain_by_ms);
  const stuck = slots.find(({ lane }) => !takers.some((node) => node.lane === lane));
  if (stuck) return `: lane ${stuck.lane.toUpperCase()} has no other broker that could take over`;
  const waits = slots.length > 0 && !cluster.slots.every(({ broker }) => isUp(broker));
  return waits ? ": a slot moves only while every slot has a working broker" : "";
}

export function drainControl(part: Cell | Node, cluster: Cluster): HTMLElement {
  if (part.drain_by_ms === 0) return button("Drain", `Drain ${part.name}`, () => askToDrain(part));
  if ("roles" in part && (isJoining(part) || (isJoined(part) && isStopped(part)))) {
    return toned("warn", progress(part, cluster));
  }
  const undo = button("Undrain", `Undrain ${part.name}`, () => askToUndrain(part, cluster));
  return element("span", toned("warn", progress(part, cluster)), " ", undo);
}

function drainOf(part: Cell | Node): string {
  return path`/v1/${"roles" in part ? "nodes" : "cells"}/${part.name}/drain`;
}

async function lookAgain(part: Cell | Node): Promise<[Cell | Node, Cluster]> {
  const cluster = await call<Cluster>("GET", "/v1/cluster");
  return [("roles" in part ? cluster.nodes : cluster.cells).find(({ name }) => name === part.name) ?? part, cluster];
}

function askToDrain(part: Cell | Node): void {
  ask({
    dialog: "drain",
    title: `Drain ${part.name}?`,
    explanation: consequence(part),
    async change(field) {
      const drain = { within_ms: 1000 * Number(field("seconds")), force: field("force") !== "" };
      const [now, cluster] = await lookAgain(part);
      if (now.drain_by_ms !== 0) throw new ApiError(409, `${part.name} is already ${progress(now, cluster)}.`);
      await call("PUT", drainOf(part), { ...drain, expected_revision: cluster.drain_revision }).catch(
        (error: Error) => {
          error.message = error.message.replace(/force the drain \(.*?\)/, "tick the box to drain all the same");
          throw error;
        },
      );
    },
    isDone: async () => (await lookAgain(part))[0].drain_by_ms !== 0,
  });
}

/** The deadline may pass while the dialog is open. It then says so, and may be confirmed again. */
function askToUndrain(part: Cell | Node, cluster: Cluster): void {
  ask({
    dialog: "confirm",
    title: `Undrain ${part.name}?`,
    explanation: afterUndrain(part, cluster),
    async change() {
      const shown = this.explanation;
      const [now, latest] = await lookAgain(part);
      this.explanation = afterUndrain(now, latest);
      if (this.explanation !== shown) throw new ApiError(409, "That is new. Press again to undrain it all the same.");
      await call("DELETE", `${drainOf(part)}?expected_revision=${latest.drain_revision}`);
    },
    isDone: async () => (await lookAgain(part))[0].drain_by_ms === 0,
  });
}

/** A node that has just stopped still reads as up for a moment. */
function afterUndrain(part: Cell | Node, { slots }: Cluster): string {
  const isDue = (node: Node) =>
    stopsWhenDrained(node) && node.drain_by_ms <= Date.now() && !slots.some(({ broker }) => broker === node.name);
  return "roles" in part && (part.health === "down" || (part.drain_by_ms !== 0 && isDue(part)))
    ? `It has stopped, and this does not start it. Run systemctl start stagecast@${part.name} on its host too.`
    : "It takes work again.";
}

function consequence(part: Cell | Node): string {
  if (!("roles" in part)) return "Its listeners move to other cells by the deadline. Its nodes keep running.";
  return stopsWhenDrained(part)
    ? "Its work moves to other nodes. At the deadline the node stops, and stays stopped until you start it on its host."
    : "Its listeners and slots move to other nodes. It keeps running, for its other roles.";
}
