/**
 * A worker that opens more idle connections than a port holds, and keeps them until it is ended. On the thread that
 * times frames, the kernel's search for each free port would read as a gap.
 */
import { once } from "node:events";
import { connect } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { parentPort, workerData } from "node:worker_threads";
import type { Address } from "../client/wire.js";
import { until } from "./cluster.js";

const PORT_CONNECTIONS = 10_000;
/** Few enough to keep the kernel's queue from overflowing. */
const CONNECTIONS_AT_ONCE = 50;

let turnedAway = 0;
const open = () =>
  connect({ ...(workerData as Address), localAddress: "127.0.0.2" })
    .on("error", () => {})
    .on("close", () => turnedAway++);

for (let opened = 0; opened <= PORT_CONNECTIONS; opened += CONNECTIONS_AT_ONCE) {
  await Promise.allSettled(Array.from({ length: CONNECTIONS_AT_ONCE }, () => once(open(), "connect")));
  await sleep(20);
}
await until("the port to be full", () => turnedAway > 0, 10_000);
parentPort?.postMessage("full");
