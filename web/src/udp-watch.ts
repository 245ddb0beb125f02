import type { Link } from "./link.js";
import { RelayError } from "./relay-error.js";
import { sleep } from "./sleep.js";

/** More in a row than chance loses. */
const MISSING_PACKETS = 5;

/** How much later than the status that counts it a packet may arrive. */
const OVERTAKEN_MS = 200;

/**
 * Notices a network that stops passing UDP and still passes TCP, which takes the browser 5 s or more. The statuses then go
 * on counting packets, and none of them arrives.
 */
export function watchUdp(link: Link, received: () => Promise<number>): void {
  /** From the first status since a packet last arrived. */
  let since: { received: number; sent: number } | undefined;
  const check = async (sent: number) => {
    const count = await received();
    if (count !== since?.received) since = { received: count, sent };
    if (sent - since.sent < MISSING_PACKETS) return;
    await sleep(OVERTAKEN_MS);
    if (link.plays && (await received()) === count) link.lose(new RelayError("udp_blocked"));
  };
  link.watcher = ({ packets }) => void check(packets ?? 0);
}
