import type { Link } from "./link.js";
import { RelayError } from "./relay-error.js";
import { sleep } from "./sleep.js";

/** More in a row than chance loses. */
const MISSING_PACKETS = 5;

/** How much later than the status that counts it a packet may arrive. */
const OVERTAKEN_MS = 200;

export interface Arrivals {
  count: number;
  /** Since the last one. */
  quietMs: number;
}

/**
 * Notices a network that stops passing UDP and still passes TCP, which takes the browser 5 s or more. The statuses then go
 * on counting packets, and none of them arrives.
 */
export function watchUdp(link: Link, arrivals: () => Promise<Arrivals>): void {
  /** From the first status that was made since a packet last arrived. An earlier one does not count all that did. */
  let since: { received: number; sent: number } | undefined;
  const check = async (sent: number, statusAgeMs: number) => {
    const { count, quietMs } = await arrivals();
    if (count !== since?.received) since = quietMs < statusAgeMs ? undefined : { received: count, sent };
    if (!since || sent - since.sent < MISSING_PACKETS) return;
    await sleep(OVERTAKEN_MS);
    if (link.plays && (await arrivals()).count === count) link.lose(new RelayError("udp_blocked"));
  };
  link.watcher = ({ packets = 0, sentMs = 0 }) => void check(packets, link.line?.clock.ageMs(sentMs) ?? 0);
}
