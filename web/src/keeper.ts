import type { Admission, Credential, TokenSource } from "./admission.js";
import type { Company, Doors } from "./doors.js";
import { knock } from "./knock.js";
import type { Status } from "./line.js";
import { Link } from "./link.js";
import { notify } from "./notify.js";
import { RelayError } from "./relay-error.js";
import { sleep } from "./sleep.js";
import type { Transport } from "./transports.js";

export type ConnectionState = "connecting" | "connected" | "reconnecting" | "ended";

export interface Events {
  onState?(state: ConnectionState, cause?: RelayError): void;
  /** Called about once a second, and when the floor changes. */
  onStatus?(status: Status): void;
}

export interface Options extends Events {
  /** The base URL of any voice node, or of a load balancer. Several are tried in turn. */
  url: string | string[];
  /** A function is called at the start, and again if it gives no token in 15 s, or the relay no longer takes that. */
  token: TokenSource;
  /** Confines the client to one transport. By default it uses both, and prefers WebRTC. */
  transport?: Transport;
}

export interface Policy {
  /** A client that is asked to move, or that its standby carries, connects again within this time. */
  spreadMs: number;
  /** While the old link still plays, this many attempts may fail before the state says so. */
  quietAttempts: number;
}

/** The application is then asked again at once. */
const TOKEN_MS = 15_000;
const TOKEN_OVERDUE = new RelayError("unreachable");

/** Another server has answered first, and is dialled at once. */
const OVERTAKEN = new RelayError("unreachable");

const FIRST_RETRY_MS = 100;
const LONGEST_RETRY_MS = 5000;

/** Keeps one link up. It makes a new link before it breaks an old one that still plays. */
export abstract class Keeper {
  #state: ConnectionState = "connecting";
  #cause: RelayError | undefined;
  #current: Link | undefined;
  #next: Link | undefined;
  #isClosed = false;
  /** It happens once until a link is up, or a quick server that refuses would keep the client from a slow one for good. */
  #wasOvertaken = false;

  protected constructor(
    protected admission: Admission,
    protected readonly doors: Doors,
    private readonly policy: Policy,
    private events: Events,
  ) {
    queueMicrotask(() => void this.#run(admission));
  }

  get state(): ConnectionState {
    return this.#state;
  }

  /** Undefined unless a server is in touch, since what a lost one said last may no longer hold. */
  get status(): Status | undefined {
    return this.#current?.plays ? this.#current.status : undefined;
  }

  close(): void {
    this.#isClosed = true;
    this.#end();
  }

  protected get link(): Link | undefined {
    return this.#current;
  }

  /** Ends the present session and its events, and begins another. Says whether it has, which it does not once closed. */
  protected beginAgain(admission: Admission, events: Events): boolean {
    const former = this.admission;
    this.#end();
    // The old events have just been called, and may themselves have closed this client or begun again.
    if (this.#isClosed || this.admission !== former) return false;
    this.admission = admission;
    this.events = events;
    this.#state = "connecting";
    this.#cause = undefined;
    queueMicrotask(() => void this.#run(admission));
    return true;
  }

  protected company(): Company | undefined {
    return undefined;
  }

  protected abstract nextTransport(): Transport;

  /** Resolves when audio can flow. `base` ends in `/v1/`. */
  protected abstract dial(link: Link, base: URL, token: string): Promise<void>;

  /** Says what follows an attempt that has failed. */
  protected abstract onRefused(refusal: RelayError, isFinal: boolean): "end" | "retry" | "retry now";

  /** Called with each status of the current link, before the application is. */
  protected onStatus(_link: Link, _status: Status): void {}

  /** Called with each link that becomes the current one, and with none at the end. */
  protected onLink(_link: Link | undefined): void {}

  /** Closes a link that has a successor, at once or before that one closes. */
  protected retire(former: Link, _successor: Link): void {
    former.close();
  }

  /** The relay has ended the session. The client ends when `end` is called, unless it has ended by then. */
  protected finish(_cause: RelayError, end: () => void): void {
    end();
  }

  /** Called when the current link stops playing. */
  protected onLost(_link: Link, _cause: RelayError): void {}

  async #run(admission: Admission): Promise<void> {
    const isOver = () => this.#isEnded() || admission !== this.admission;
    let failures = 0;
    let elsewhere: string | undefined;
    while (!isOver()) {
      const credential = admission.credential();
      const link: Link = new Link(this.nextTransport(), {
        onStatus: (from, status) => this.#report(from, status),
        onReceipt: (receipt) => {
          if (link === this.#current || link === this.#next) credential.onAdmitted(receipt);
        },
        onLost: (from, cause) => this.#onLost(from, cause),
      });
      const url = elsewhere ?? this.doors.next(this.status !== undefined, this.company());
      const refusal = await this.#attempt(link, url, credential);
      if (refusal || isOver()) link.close();
      else this.#adopt(link);
      const trouble = refusal ?? (await link.trouble);
      if (isOver()) return;
      if (refusal?.isFinal && credential.dropsRestored()) continue;
      if (trouble.blamesToken && credential.renews()) continue;
      if (trouble.reason === "overloaded") credential.onKeptWaiting();
      else credential.onFailed();
      if (!refusal) this.doors.onLeaving(trouble);
      const isFinal = refusal && link.wasDialled ? this.doors.onRefused(refusal) : trouble.isFinal;
      // A standby needs no token to play on, however long no new connection could be made.
      if (isFinal && trouble.blamesToken && this.#current?.plays) await this.#current.silent;
      if (isOver()) return;
      const next = refusal ? this.onRefused(refusal, isFinal) : isFinal ? "end" : "retry";
      if (next === "end") return this.finish(trouble, () => this.#end(trouble));

      failures = refusal ? failures + 1 : 0;
      elsewhere = elsewhere ? undefined : trouble.elsewhere;
      const covered = this.#current?.plays === true && failures <= this.policy.quietAttempts;
      if (!covered) this.#setState(this.#current ? "reconnecting" : "connecting", trouble);
      if (next === "retry now" || elsewhere || trouble === TOKEN_OVERDUE || trouble === OVERTAKEN) continue;
      const waitMs = trouble.retryMs + Math.random() * Math.min(FIRST_RETRY_MS * 2 ** failures, LONGEST_RETRY_MS);
      const spreadMs = link.status?.paced ? 0 : this.policy.spreadMs;
      if (covered && !refusal) await Promise.race([sleep(Math.random() * spreadMs), link.silent]);
      else if (trouble.isUnanswered && this.#current?.plays) await Promise.race([sleep(waitMs), this.#current.silent]);
      else await sleep(waitMs);
    }
  }

  /** Returns why the link did not come up, if it did not. */
  async #attempt(link: Link, url: string, credential: Credential): Promise<RelayError | undefined> {
    this.#next = link;
    const connect = async () => {
      const overdue = setTimeout(() => link.lose(TOKEN_OVERDUE), TOKEN_MS);
      link.onClose(() => clearTimeout(overdue));
      const token = await credential.text;
      clearTimeout(overdue);
      if (link.isClosed) return undefined;
      link.wasDialled = true;
      // The answer to an offer may wait in a queue for seats, so a slow one says nothing.
      if (link.transport === "websocket" && !this.#wasOvertaken) this.#watchDial(link, url);
      await this.dial(link, new URL(`${url}/v1/`), token);
      credential.onAdmitted(undefined);
      return undefined;
    };
    const failed = (error: unknown) => (error instanceof RelayError ? error : new RelayError("unreachable"));
    return Promise.race([link.trouble, connect().catch(failed)]);
  }

  #watchDial(link: Link, url: string): void {
    const onAnswer = (spare: string) => {
      this.#wasOvertaken = true;
      this.doors.onAnswered(spare);
      link.lose(OVERTAKEN);
    };
    void knock(link, this.#current, () => this.doors.spares(url), onAnswer);
  }

  #adopt(link: Link): void {
    const former = this.#current;
    this.#current = link;
    this.#wasOvertaken = false;
    this.doors.onEntered();
    if (former) this.retire(former, link);
    this.onLink(link);
    // The application may have closed it, or changed rooms, when it was given the stream.
    if (link === this.#current) this.#setState("connected");
    if (link.status) this.#report(link, link.status);
  }

  #report(link: Link, status: Status): void {
    if (link !== this.#current) return;
    if (status.otherMachines?.length) this.doors.onNamed(status.otherMachines);
    this.onStatus(link, status);
    notify(() => this.events.onStatus?.(status));
  }

  /** A final cause is left to the attempt under way, which may itself be what has replaced this link. */
  #onLost(link: Link, cause: RelayError): void {
    if (link !== this.#current || link.isClosed || cause.isFinal) return;
    this.onLost(link, cause);
    this.#setState("reconnecting", cause);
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
    if (state !== this.#state || cause !== this.#cause) {
      this.#state = state;
      this.#cause = cause;
      notify(() => this.events.onState?.(state, cause));
    }
  }
}
