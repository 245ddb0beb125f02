import type { Line } from "./line.js";

const MAX_NAME_BYTES = 32;
const MOST_IN_BATCH = 20;

/** Every other status. A hand must be stated every 3 s. */
const LONGEST_WAIT_MS = 1500;

/** What a seat holds after its listener's signals. docs/protocol-web.md has the fields. */
export interface SignalsAnswer {
  batch: number;
  turn: number;
  raisedAtMs: number;
  nowMs: number;
  waitMs: number;
}

type Server = Pick<Line, "order">;

/**
 * Keeps a listener's reactions and its hand until its server has them. Reactions leave only in reply to a status, so a crowd
 * that taps at one moment sends them spread over a second.
 */
export class Signaller {
  #waiting = new Map<string, number>();
  #unanswered = new Map<string, number>();
  #batch = 0;
  /** The turn counts how often the hand has gone up or down, so it is odd while the hand is up. */
  #hand = { turn: 0, sinceMs: 0, raisedAtMs: 0, confirmedAtMs: 0 };
  #server: Server | undefined;
  #answeredTurn = 0;
  #sentMs = -Infinity;
  #waitMs = 0;

  /** A seat earns its reactions from its first signals on, so one that `mayReact` sends those at once. */
  constructor(
    private readonly mayReact: boolean,
    private readonly onHandLowered: () => void,
  ) {}

  get isHandUp(): boolean {
    return this.#hand.turn % 2 === 1;
  }

  react(given: string, count: number): void {
    const name = given.normalize();
    if (!name || new TextEncoder().encode(name).length > MAX_NAME_BYTES)
      throw new TypeError(`a reaction's name must have 1 to ${MAX_NAME_BYTES} bytes of UTF-8`);
    if (!Number.isInteger(count) || count < 1) throw new TypeError(`a count is a positive whole number, not ${count}`);
    const room = MOST_IN_BATCH - [...this.#waiting.values()].reduce((sum, each) => sum + each, 0);
    if (room > 0) this.#waiting.set(name, (this.#waiting.get(name) ?? 0) + Math.min(count, room));
  }

  setHand(isUp: boolean): void {
    if (isUp === this.isHandUp) return;
    this.#hand = { turn: this.#hand.turn + 1, sinceMs: performance.now(), raisedAtMs: 0, confirmedAtMs: 0 };
  }

  /** A hand that is up is restated each time, and the answer says whether it still is. */
  onStatus(server: Server): void {
    const isNew = server !== this.#server;
    if (!isNew && performance.now() - this.#sentMs < this.#waitMs) return;
    if (isNew) {
      // The last server may have counted what it left unanswered, so no other gets that.
      this.#server = server;
      this.#unanswered = new Map();
      this.#answeredTurn = 0;
    }
    if (this.#unanswered.size === 0 && this.#waiting.size > 0) {
      this.#batch++;
      [this.#unanswered, this.#waiting] = [this.#waiting, new Map()];
    }
    const { turn, sinceMs, raisedAtMs, confirmedAtMs } = this.#hand;
    const hasNews = this.#unanswered.size > 0 || this.isHandUp || turn !== this.#answeredTurn;
    if (!hasNews && !(isNew && this.mayReact)) return;
    this.#sentMs = performance.now();
    const ageMs = this.isHandUp && raisedAtMs === 0 ? Math.round(performance.now() - sinceMs) : 0;
    const reactions = Object.fromEntries(this.#unanswered);
    server.order(
      `signals ${JSON.stringify({ batch: this.#batch, reactions, turn, ageMs, raisedAtMs, confirmedAtMs })}`,
    );
  }

  onAnswer(server: Server, { batch, turn, raisedAtMs, nowMs, waitMs }: SignalsAnswer): void {
    if (server !== this.#server) return;
    this.#waitMs = Math.min(waitMs, LONGEST_WAIT_MS);
    if (batch === this.#batch) this.#unanswered = new Map();
    this.#answeredTurn = Math.max(this.#answeredTurn, turn);
    if (turn !== this.#hand.turn || !this.isHandUp) return;
    if (raisedAtMs > 0) {
      this.#hand = { ...this.#hand, raisedAtMs, confirmedAtMs: Math.max(this.#hand.confirmedAtMs, nowMs) };
    } else {
      this.setHand(false);
      this.#answeredTurn = this.#hand.turn;
      this.onHandLowered();
    }
  }
}
