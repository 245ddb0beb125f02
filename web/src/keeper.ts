import type { Status } from "./line.js";
import { Link } from "./link.js";
import { notify } from "./notify.js";
import { RelayError } from "./relay-error.js";
import { type Transport, Transports } from "./transports.js";

export type ConnectionState = "connecting" | "connected" | "reconnecting" | "ended";

export interface Options {
  /** The base URL of any voice node, or of a load balancer. Several are tried in turn. */
  url: string | string[];
  /** A function is called at the start, and again only if the relay no longer takes the token that it gave. */
  token: string | (() => string | Promise<string>);
  /** By default WebRTC, and WebSocket where UDP is blocked. */
  transport?: Transport;
  onState?(state: ConnectionState, cause?: RelayError): void;
  /** Called about once a second. */
  onStatus?(status: Status): void;
}

const FIRST_RETRY_MS = 100;
const LONGEST_RETRY_MS = 5000;

/** Keeps a client connected. It makes a new link before it breaks an old one that still plays. */
export abstract class Keeper {
  #state: ConnectionState = "connecting";
  readonly #transports: Transports;
  #current: Link | undefined;
  #next: Link | undefined;
  /** The token that was admitted, and the newest receipt for it. */
  #admitted: { token: string; receipt?: string } | undefined;

  /** A client that is asked to move, or that its standby carries, connects again within `spreadMs`. */
  protected constructor(
    private readonly options: Options,
    private readonly spreadMs: number,
  ) {
    const urls = [options.url].flat();
    if (urls.length === 0 || !urls.every((url) => /^https?:\/\//.test(url))) {
      throw new TypeError(`url must be one or more http(s) URLs, not "${options.url}"`);
    }
    this.#transports = new Transports(options.transport, urls.length);
    queueMicrotask(() => void this.#run());
  }

  get state(): ConnectionState {
    return this.#state;
  }

  get transport(): Transport {
    return this.#transports.next;
  }

  /** Undefined unless connected, since what a lost server said last may no longer hold. */
  get status(): Status | undefined {
    return this.#state === "connected" ? this.#current?.status : undefined;
  }

  close(): void {
    this.#end();
  }

  protected get link(): Link | undefined {
    return this.#current;
  }

  /** Resolves when audio can flow. `base` ends in `/v1/`. */
  protected abstract dial(link: Link, transport: Transport, base: URL, token: string): Promise<void>;

  /** Called with each status of the current link, before the application is. */
  protected onStatus(_link: Link, _status: Status): void {}

  /** Called with each link that becomes the current one, and with none at the end. */
  protected onLink(_link: Link | undefined): void {}

  async #run(): Promise<void> {
    const urls = [this.options.url].flat();
    let turn = 0;
    let failures = 0;
    let elsewhere: string | undefined;
    while (!this.#isEnded()) {
      const link = new Link((from) => this.#report(from));
      const refusal = await this.#attempt(link, elsewhere ?? urls[turn++ % urls.length] ?? "");
      if (refusal) link.close();
      else this.#adopt(link);
      const trouble = refusal ?? (await link.trouble);
      this.#keepReceipt();
      if (trouble.blamesToken && this.#admitted && typeof this.options.token !== "string") {
        this.#admitted = undefined;
        continue;
      }
      // A standby needs no token to play on, however long no new connection could be made.
      if (trouble.blamesToken && this.#current?.stillPlays) await this.#current.silent;
      // A room that was made a moment ago may not have reached this server yet.
      const missing = trouble.reason === "no_such_room" && failures >= 3;
      const turned = refusal !== undefined && this.#transports.turnsFrom(refusal);
      if ((trouble.isFinal && !turned) || missing || this.#isEnded()) return this.#end(trouble);

      failures = refusal ? failures + 1 : 0;
      elsewhere = elsewhere ? undefined : trouble.elsewhere;
      // An old link that still plays gets one quiet attempt at each URL.
      const covered = this.#current?.stillPlays === true && failures <= urls.length;
      if (!covered) this.#setState(this.#current ? "reconnecting" : "connecting", trouble);
      const fellBack = turned && this.transport === "websocket";
      if (!fellBack && !elsewhere) {
        const backOffMs = Math.min(FIRST_RETRY_MS * 2 ** failures, LONGEST_RETRY_MS);
        const spreadMs = covered && !refusal ? this.spreadMs : backOffMs;
        await new Promise((resolve) => setTimeout(resolve, trouble.retryMs + Math.random() * spreadMs));
      }
    }
  }

  /** Returns why the link did not come up, if it did not. */
  async #attempt(link: Link, url: string): Promise<RelayError | undefined> {
    this.#next = link;
    const connect = async () => {
      const given = this.options.token;
      const token = this.#admitted?.token ?? (typeof given === "string" ? given : await given());
      const receipt = this.#admitted?.receipt;
      const base = new URL(`${url.replace(/\/$/, "")}/v1/`);
      await this.dial(link, this.transport, base, receipt ? `${token}~${receipt}` : token);
      this.#admitted ??= { token };
      return undefined;
    };
    const failed = (error: unknown) => (error instanceof RelayError ? error : new RelayError("unreachable"));
    return Promise.race([link.trouble, connect().catch(failed)]);
  }

  #keepReceipt(): void {
    if (this.#admitted) this.#admitted.receipt = this.#current?.receipt ?? this.#admitted.receipt;
  }

  #adopt(link: Link): void {
    if (this.#isEnded()) return;
    this.#current?.close();
    this.#current = link;
    this.#transports.onConnected();
    this.onLink(link);
    this.#setState("connected");
    this.#report(link);
  }

  #report(link: Link): void {
    const { status } = link;
    if (link !== this.#current || !status) return;
    this.onStatus(link, status);
    notify(() => this.options.onStatus?.(status));
  }

  #isEnded(): boolean {
    return this.#state === "ended";
  }

  #end(cause?: RelayError): void {
    if (this.#isEnded()) return;
    this.#next?.close();
    this.#current?.close();
    this.#current = undefined;
    this.onLink(undefined);
    this.#setState("ended", cause);
  }

  #setState(state: ConnectionState, cause?: RelayError): void {
    if (state !== this.#state || cause) {
      this.#state = state;
      notify(() => this.options.onState?.(state, cause));
    }
  }
}
