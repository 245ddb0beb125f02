import type { Link } from "./link.js";
import { sleep } from "./sleep.js";

/** Only a server that is frozen, or in a rush, takes longer to shake hands. */
const PATIENCE_MS = 1000;

/**
 * A client that hears nothing cannot tell a frozen server from a lost network, so it may dial one that never answers. If the
 * link's socket does not open, and `cover` has stopped playing, this opens sockets to the spare servers and says nothing on them.
 * `onAnswer` gets the first that opens while the link's still has not. On a network that is merely slow, none does.
 */
export async function knock(
  link: Link,
  cover: Link | undefined,
  spares: () => string[],
  onAnswer: (url: string) => void,
): Promise<void> {
  const settled = Promise.race([link.reached, link.silent]).then(() => false);
  const overdue = Promise.all([sleep(PATIENCE_MS), cover?.silent]).then(() => true);
  if (!(await Promise.race([settled, overdue]))) return;
  const sockets = spares().map((url) => {
    const socket = new WebSocket(`${url.replace(/^http/, "ws")}/v1/listen`);
    socket.onopen = () => onAnswer(url);
    return socket;
  });
  await settled;
  for (const socket of sockets) socket.close();
}
