import { Line, type LineEvents, type Status } from "./line.js";
import type { Link } from "./link.js";
import { isBehindProxy } from "./urls.js";

const FIRST_RETRY_MS = 2000;
const LONGEST_RETRY_MS = 60_000;

/**
 * A WebRTC listener's warm socket to its standby. Its messages come on its server's socket, which dies with that server,
 * and the next link may take seconds. So the standby that plays the sound meanwhile sends the messages too.
 */
export class MessageStandby {
  #line: Line | undefined;
  #retry = { atMs: 0, waitMs: FIRST_RETRY_MS };
  #isTaken = false;

  /** `own` is the URL of the link's socket. */
  constructor(
    private readonly link: Link,
    private readonly own: URL,
    private readonly session: string,
  ) {
    link.onClose(() => this.#line?.close());
  }

  /** Only a listener that wants messages is told its standby's URL. */
  onStatus({ standby, standbyUrl }: Status): void {
    const isDue = !this.#line && performance.now() >= this.#retry.atMs;
    if (!isDue || !standby || !standbyUrl || isBehindProxy(standbyUrl, new URL("..", this.own).href)) return;
    let hasAnswered = false;
    const url = new URL(`${standbyUrl}/v1/messages${this.own.search}`);
    const events = {
      onStatus: () => {
        if (this.#isTaken && !hasAnswered) line.order("take");
        hasAnswered = true;
      },
      onReceipt: () => {},
      onNews: (news) => this.link.onNews(news, line),
      onEnded: () => {
        const waitMs = hasAnswered ? FIRST_RETRY_MS : this.#retry.waitMs;
        this.#retry = { atMs: performance.now() + waitMs, waitMs: Math.min(2 * waitMs, LONGEST_RETRY_MS) };
        this.#line = undefined;
      },
    } satisfies LineEvents;
    const line: Line = new Line(url, this.session, events, true);
    this.#line = line;
  }

  /** The server's socket has ended, whether or not the cell misses the server. */
  take(): void {
    this.#isTaken = true;
    this.#line?.order("take");
  }
}
