import { createServer } from "node:net";
import { type NodeSpec, PORTS_PER_NODE } from "../check/cluster.js";

export const NODES: NodeSpec[] = [
  { name: "core-a", roles: ["registry", "broker"], lane: "a" },
  { name: "core-b", roles: ["broker"], lane: "b" },
  { name: "bridge-a", roles: ["bridge", "directory"], cell: "cell-1", lane: "a" },
  { name: "bridge-b", roles: ["bridge"], cell: "cell-1", lane: "b" },
  { name: "voice-1", roles: ["voice"], cell: "cell-1" },
  { name: "voice-2", roles: ["voice"], cell: "cell-1" },
];

/** The first of a run of ports that nothing listens on, below those that the kernel hands out. */
export async function freePorts(): Promise<number> {
  const count = NODES.length * PORTS_PER_NODE;
  for (let first = Number(process.env.FIRST_PORT ?? 5600); ; first += count) {
    const free = await Promise.all(Array.from({ length: count }, (_, offset) => isFree(first + offset)));
    if (free.every(Boolean)) return first;
  }
}

function isFree(port: number): Promise<boolean> {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });
}
