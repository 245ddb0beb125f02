import { isFor, marked, type Resumption } from "./resumption.js";

export type TokenSource = string | (() => string | Promise<string>);

/** The token that let a client in, and the newest receipt for it. All of a client's links share it. */
export class Admission {
  #token: Promise<string> | undefined;
  /** A request that the application has yet to answer. Its token is still taken if it comes before the next one's. */
  #unanswered: Promise<string> | undefined;
  #isAdmitted = false;
  #hasWaited = false;
  #receipt: string | undefined;

  constructor(
    private readonly source: TokenSource,
    private restored?: Resumption,
  ) {}

  /** The newest that the relay has given this client. */
  get receipt(): string | undefined {
    return this.#receipt;
  }

  /** What one attempt shows, and how it reports what came of that. */
  credential(): Credential {
    this.#token ??= this.#ask();
    const token = this.#token;
    // A client that connects again by itself must not unseat a newer device. A speaker has a pass too, and no seat.
    const own = this.#receipt && !this.#receipt.includes("~") ? marked(this.#receipt, "same device") : this.#receipt;
    const { restored } = this;
    let showsRestored = false;
    return {
      text: token.then((text) => {
        showsRestored = !own && restored !== undefined && isFor(restored, text);
        const receipt = showsRestored ? restored?.receipt : own;
        return receipt ? `${text}~${receipt}` : text;
      }),
      dropsRestored: () => {
        if (showsRestored) this.restored = undefined;
        return showsRestored;
      },
      onAdmitted: (newer) => {
        if (token !== this.#token && this.#isAdmitted) return;
        this.#token = token;
        this.#isAdmitted = true;
        this.#receipt = newer ?? this.#receipt;
      },
      onFailed: () => {
        if (token === this.#token && !this.#isAdmitted) this.#token = undefined;
      },
      onKeptWaiting: () => {
        this.#hasWaited ||= token === this.#token;
      },
      renews: () => {
        if (typeof this.source === "string") return false;
        if (token !== this.#token) return true;
        const wasGood = this.#isAdmitted || this.#hasWaited;
        this.#token = this.#receipt = undefined;
        this.#isAdmitted = this.#hasWaited = false;
        return wasGood;
      },
    };
  }

  #ask(): Promise<string> {
    const fresh = (async () => (typeof this.source === "string" ? this.source : this.source()))();
    const first = Promise.race([fresh, this.#unanswered ?? fresh]).finally(() => {
      if (this.#unanswered === first) this.#unanswered = undefined;
    });
    this.#unanswered = first;
    return first;
  }
}

export interface Credential {
  text: Promise<string>;
  onAdmitted(receipt: string | undefined): void;
  /** Takes a final refusal, and says whether a restored receipt may have caused it. The token is then shown alone. */
  dropsRestored(): boolean;
  /** A token that has let nobody in yet is asked for anew, since it may expire meanwhile. */
  onFailed(): void;
  /** Not so while the relay is full, or a waiting crowd would flood the application's backend. */
  onKeptWaiting(): void;
  /** Takes the relay's refusal of the token, and says whether another is worth trying. */
  renews(): boolean;
}
