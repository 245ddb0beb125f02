/** Two clocks drift apart by at most this share. */
const DRIFT = 0.001;

/** A step of the wall clock against the monotonic one that is this large may have been a sleep. */
const SLEEP_MS = 50;

/**
 * What round trips prove about the server's clock. Both conversions give the earliest time that is possible, so any
 * error makes a frame look older and never younger.
 */
export class ServerClock {
  rttMs = 0;
  /** Called when all that was known is void, and only a new round trip can help. */
  onForgotten = () => {};
  #localMinusServer = -Infinity;
  #serverMinusLocal = -Infinity;
  #atMs = 0;
  #wallMinusLocal: number;
  #validFromMs = 0;

  constructor(
    private readonly localMs = () => performance.now(),
    private readonly wallMs = () => Date.now(),
  ) {
    this.#wallMinusLocal = wallMs() - localMs();
  }

  /** Takes the server's readings from when our question reached it, and from when it answered. */
  onAnswer(askedMs: number, heardMs: number, sentMs: number): void {
    const now = this.#advance();
    if (askedMs >= this.#validFromMs) {
      this.#localMinusServer = Math.max(this.#localMinusServer, askedMs - heardMs - (now - askedMs) * DRIFT);
      this.#serverMinusLocal = Math.max(this.#serverMinusLocal, sentMs - now);
      this.rttMs = Math.max(0, now - askedMs - (sentMs - heardMs));
    }
  }

  /** The most that can have passed since the server's clock read this. Infinite while the clock is unknown. */
  ageMs(serverMs: number): number {
    return this.#advance() - (serverMs + this.#localMinusServer);
  }

  /** A local time on the server's clock, or 0 while that is unknown. */
  toServerMs(localMs: number): number {
    this.#advance();
    return Math.max(0, localMs + this.#serverMinusLocal);
  }

  #advance(): number {
    const now = this.localMs();
    const wallMinusLocal = this.wallMs() - now;
    const slept = wallMinusLocal - this.#wallMinusLocal > SLEEP_MS;
    const doubt = slept ? Infinity : (now - this.#atMs) * DRIFT;
    this.#localMinusServer -= doubt;
    this.#serverMinusLocal -= doubt;
    this.#validFromMs = slept ? now : this.#validFromMs;
    this.#wallMinusLocal = wallMinusLocal;
    this.#atMs = now;
    if (slept) this.onForgotten();
    return now;
  }
}
