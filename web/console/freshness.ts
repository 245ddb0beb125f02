import type { Cluster, Node } from "./api.js";
import { find, say } from "./page.js";
import { element, show } from "./table.js";

/** Longer than a refresh takes while a cell is silent. */
const STALE_AFTER_MS = 4000;

/** A node's API is two ports above its first. */
const API_PORT_OFFSET = 2;

let members: Node[] = [];
let freshMs = 0;
let timer: ReturnType<typeof setTimeout> | undefined;

function consoleOf({ address }: Node): URL {
  return new URL(`https://${address.replace(/\d+$/, (port) => String(Number(port) + API_PORT_OFFSET))}/`);
}

export function markFresh({ nodes }: Cluster): void {
  members = nodes.filter((node) => node.roles.includes("registry") && node.health !== "down");
  freshMs = Date.now();
  clearMark();
  timer = setTimeout(() => markStale(`${location.host} is slow to answer`), STALE_AFTER_MS);
}

export function clearMark(): void {
  clearTimeout(timer);
  find("#stale").hidden = true;
  document.body.classList.remove("stale");
}

/** Takes the colours off what is shown, and offers the consoles of the registry's other members. */
export function markStale(cause: string): void {
  clearTimeout(timer);
  const age = freshMs === 0 ? "" : ` What you see is from ${new Date(freshMs).toLocaleTimeString()}.`;
  say("#stale-cause", `Out of date: ${cause}.${age}`);
  const others = members.filter((member) => consoleOf(member).host !== location.host);
  const links = others.map((member) => Object.assign(element("a", member.name), { href: consoleOf(member).href }));
  show(find("#members"), links.length === 0 ? [] : [element("span", "Log in at another member:"), ...links]);
  find("#stale").hidden = false;
  document.body.classList.add("stale");
  document.title = "Out of date: Stagecast console";
}
