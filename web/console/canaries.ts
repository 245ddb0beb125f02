import type { Cluster } from "./api.js";

/** A canary cannot join while its directory is away, and has tried again by then. */
const REJOIN_MS = 4000;

const silentAtMs = new Map<string, number>();

/** Drops the verdict of a canary that has had no chance to join since its cell's directory came back. */
export function withoutStaleCanaries(cluster: Cluster): Cluster {
  const cells = cluster.cells.map((cell) => {
    if (cell.health === "down") silentAtMs.set(cell.name, performance.now());
    const isStale = performance.now() - (silentAtMs.get(cell.name) ?? -Infinity) < REJOIN_MS;
    return isStale && cell.canary === "deaf" ? { ...cell, canary: "joining" as const } : cell;
  });
  return { ...cluster, cells };
}
