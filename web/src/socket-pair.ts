import { Line, type Status } from "./line.js";
import type { Link } from "./link.js";
import { watchPulse } from "./pulse.js";
import type { RelayError } from "./relay-error.js";
import type { ServerClock } from "./server-clock.js";
import { canonical, isBehindProxy } from "./urls.js";

/** A server that plays sends audio or a beacon at least every 200 ms. */
const COVER_AFTER_MS = 300;

/** A server that has still said nothing this much later, while its standby has, is given up. */
const LEAVE_AFTER_MS = 700;

/** A lost server's listeners all need new standbys, and each costs a TLS handshake. */
const SPREAD_MS = 1500;
const LONGEST_RETRY_MS = 30_000;

/** The ends of a seat that its standby can make good. */
const SURVIVED = ["connection_lost", "draining"];

/**
 * A listener's two WebSockets: one to its server, and a warm one to the standby that the server names. The standby plays
 * unasked when its cell misses the server, and on request when only this listener does. Any other server of the cell
 * will do as well, so a listener that cannot reach the named one tries the URLs that the application gave.
 */
export class SocketPair {
  /** Resolves with the first status. */
  readonly ready: Promise<void>;
  #onReady = () => {};
  #server: Line;
  /** The listener is on the list by this seat until the server that it has moved to answers. */
  #former: Line | undefined;
  #standby: Line | undefined;
  /** It replaces the standby once it has answered. */
  #dialled: Line | undefined;
  #named: { url: string; ticket: string } | undefined;
  /** The base URL of each line. */
  readonly #urls = new WeakMap<Line, string>();
  /** A standby is asked for the audio in the same form as the server. */
  readonly #query: string;
  #turn = 0;
  #failures = 0;
  #watchTimer: ReturnType<typeof setTimeout> | undefined;
  #dialTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly link: Link,
    url: URL,
    credential: string,
    private readonly onAudio: (message: ArrayBuffer, clock: ServerClock) => void,
    private readonly given: string[] = [],
  ) {
    this.ready = new Promise((resolve) => {
      this.#onReady = resolve;
    });
    this.#query = url.search || "?places";
    this.#server = this.#open(url, credential, false);
    link.onClose(() => this.#close());
    watchPulse(
      link,
      () => Math.max(this.#server.heardMs, this.#standby?.heardMs ?? 0),
      () => [this.#server, this.#standby],
    );
  }

  /** Leaves that link its seat for as long as it plays. */
  succeed(former: Link): void {
    this.#server.holdAnswerUntil(former.silent);
  }

  /** The line to the server that seats the listener. */
  get server(): Line {
    return this.#server;
  }

  #open(url: URL, credential: string, standsBy: boolean): Line {
    const line: Line = new Line(
      url,
      credential,
      {
        onOpen: this.link.onReached,
        onAudio: (message) => this.onAudio(message, line.clock),
        onStatus: (status) => this.#onStatus(line, status),
        onReceipt: (receipt) => this.link.keep(receipt),
        onStandby: (named, ticket) => this.#onNamed(named, ticket),
        onSurvey: () => this.link.onSurvey(line),
        onNews: (news) => this.link.onNews(news, line),
        onAnswering: () => line === this.#server && this.link.onAnswering(line),
        onYield: () => this.#onYield(),
        onEnded: (error) => this.#onEnded(line, error),
      },
      standsBy,
    );
    this.#urls.set(line, url.href.replace(/\/v1\/[^/]+$/, ""));
    return line;
  }

  #onStatus(line: Line, status: Status): void {
    if (line === this.#server) {
      this.#leaveFormer();
      this.link.report({ ...status, standby: this.#standby !== undefined });
      this.#onReady();
    } else if (line === this.#dialled) {
      this.#standby?.close();
      this.#standby = line;
      this.#dialled = undefined;
      this.#failures = 0;
      this.#watch();
    }
  }

  #onNamed(url: string, ticket: string): void {
    const isKnown = url === this.#named?.url;
    this.#named = { url, ticket };
    if (isKnown && this.#standby && this.#dialTimer === undefined) {
      this.#standby.order(`show ${ticket}`);
    } else if (!isKnown || this.#failures > 1) {
      this.#turn = 0;
      const isFirst = this.#watchTimer === undefined;
      this.#dialWithin(isFirst ? 0 : SPREAD_MS);
    }
  }

  /** The server means the standby that it named last. An earlier one may be frozen, and the server will ask again. */
  #onYield(): void {
    const isNamed = this.#standby && this.#named && this.#urls.get(this.#standby) === canonical(this.#named.url);
    if (isNamed && this.#dialTimer === undefined && !this.#dialled) this.#takeOver();
  }

  /** Where a standby may be found, best first. The server's own URL may be that of a load balancer. */
  #choices(named: string): string[] {
    const own = this.#urls.get(this.#server) ?? "";
    const given = this.given.map(canonical);
    const hidden = isBehindProxy(named, own);
    return [...new Set([...(hidden ? [] : [named]), ...given.filter((url) => url !== own), ...given])];
  }

  #dialWithin(withinMs: number): void {
    this.#stopDialling();
    this.#dialTimer = setTimeout(() => {
      this.#dialTimer = undefined;
      if (!this.#named) return;
      const choices = this.#choices(this.#named.url);
      const url = choices[this.#turn++ % choices.length];
      if (url) this.#dialled = this.#open(new URL(`${url}/v1/standby${this.#query}`), this.#named.ticket, true);
    }, Math.random() * withinMs);
  }

  #stopDialling(): void {
    clearTimeout(this.#dialTimer);
    this.#dialled?.close();
    this.#dialTimer = this.#dialled = undefined;
  }

  #onEnded(line: Line, error: RelayError): void {
    if (line !== this.#server) {
      if (line === this.#standby) this.#standby = undefined;
      if (line === this.#dialled) this.#dialled = undefined;
      const rounds = Math.floor(this.#failures++ / (this.given.length + 1));
      if (!this.#dialled) this.#dialWithin(Math.min(SPREAD_MS * 2 ** rounds, LONGEST_RETRY_MS));
    } else if (!(SURVIVED.includes(error.reason) && this.#takeOver())) {
      this.#close();
      this.link.lose(error);
    }
  }

  #watch(): void {
    const quietMs = performance.now() - this.#server.heardMs;
    if (quietMs < COVER_AFTER_MS) {
      this.#after(COVER_AFTER_MS - quietMs, () => this.#watch());
    } else if (this.#standby) {
      const askedMs = performance.now();
      this.#standby.order("cover");
      this.#after(LEAVE_AFTER_MS, () => {
        // If both are silent, the trouble is the listener's own.
        if (this.#server.heardMs < askedMs && (this.#standby?.heardMs ?? 0) > askedMs) this.#takeOver();
        else this.#watch();
      });
    }
  }

  #after(delayMs: number, task: () => void): void {
    clearTimeout(this.#watchTimer);
    this.#watchTimer = setTimeout(task, delayMs);
  }

  /** Returns false if there is no standby to take over. */
  #takeOver(): boolean {
    if (!this.#standby) return false;
    clearTimeout(this.#watchTimer);
    this.#stopDialling();
    this.#leaveFormer();
    this.#former = this.#server;
    this.#former.ignore();
    this.#server = this.#standby;
    this.#server.heardMs = performance.now();
    this.#standby = this.#named = undefined;
    this.#server.takeSeat();
    return true;
  }

  #leaveFormer(): void {
    this.#former?.close();
    this.#former = undefined;
  }

  #close(): void {
    this.#leaveFormer();
    clearTimeout(this.#watchTimer);
    this.#stopDialling();
    this.#server.close();
    this.#standby?.close();
    this.#standby = undefined;
  }
}
