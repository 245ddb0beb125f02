import { RelayError } from "../src/index.js";

/** The relay's limit, in UTF-8. */
const MAX_NAME_BYTES = 128;

/** Reads an item, having stored it if a value is given. A browser that blocks storage throws, and then forgets. */
function stored(storage: "localStorage" | "sessionStorage", key: string, value?: string): string | undefined {
  try {
    if (value !== undefined) window[storage].setItem(key, value);
    return window[storage].getItem(key) ?? undefined;
  } catch {
    return value;
  }
}

function randomText(length: number): string {
  return Array.from({ length }, () => Math.floor(36 * Math.random()).toString(36)).join("");
}

/** A reload keeps it, so that a voice keeps its place on the stage. A copy of the tab, which copies its storage, does not. */
function tabPart(): string {
  const [arrival] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  const kept = arrival?.type === "reload" ? stored("sessionStorage", "tab") : undefined;
  return kept ?? stored("sessionStorage", "tab", randomText(2)) ?? "";
}

/**
 * The relay knows a participant by name alone, so each tab adds this to the name that was typed. The demo backend
 * knows a removed visitor again by the part that the browser keeps.
 */
const TAG = ` #${stored("localStorage", "browser") ?? stored("localStorage", "browser", randomText(4))}${tabPart()}`;

/** Throws for a name that the relay would refuse. */
export function tagged(name: string): string {
  if (new TextEncoder().encode(name.normalize() + TAG).length > MAX_NAME_BYTES) throw new RelayError("long_name");
  if (/[\p{Cc}\p{Cs}\p{Zl}\p{Zp}\ufffd]/u.test(name)) throw new RelayError("bad_name");
  return name + TAG;
}

export function untagged(participant: string): string {
  return participant.replace(/ #[0-9a-z]{6}$/, "");
}

/** The name that this tab last used, which a new one replaces. */
export function rememberedName(name?: string): string {
  return stored("sessionStorage", "name", name) ?? "";
}
