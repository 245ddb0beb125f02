import type { RelayError } from "./relay-error.js";
import { canonical, isBehindProxy } from "./urls.js";

/** These say nothing against the server, which has taken the token and knows the room. */
const NO_FAULT = ["asked_to_move", "overloaded", "too_many_peer_connections", "udp_blocked", "unsupported_browser"];

/** By then a new room has reached every server that is in touch. */
const ROOM_ARRIVES_MS = 3000;

/** An address behind a proxy is seldom in reach, and takes seconds to fail. So one is tried only after this many rounds. */
const ROUNDS_PER_HIDDEN = 8;

/** What a speaker's other connections mean for the choice of a server. */
export interface Company {
  /** The servers that they use, which come after the others. */
  taken: string[];
  /** The servers that they know to be alive, which count as much as the application's own. */
  alive: string[];
  /** What their servers named last. */
  named: string[];
  /** The servers by which they last got in. */
  entered: (string | undefined)[];
  /** Whether a long shot is theirs to try. */
  triesLongShots: boolean;
}

const ALONE: Company = { taken: [], alive: [], named: [], entered: [], triesLongShots: false };

/**
 * Chooses the server that a connection dials next. A round covers the application's URLs, and the server by which it last
 * got in until that fails. A round that led nowhere is followed by one long shot: a machine that its last server named.
 */
export class Doors {
  /** The one to dial next comes first. */
  readonly #given: string[];
  #dialled = "";
  #entered: string | undefined;
  #answered: string | undefined;
  #named: string[] = [];
  #hidden: string[] = [];
  /** In this round. */
  readonly #tried = new Set<string>();
  /** Since each last worked. */
  readonly #failed = new Set<string>();
  #isLongShotDue = false;
  #failedRounds = 0;
  /** Long shots start anywhere, so that a lost server's clients do not all turn to the same machine. */
  readonly #firstShot = Math.floor(Math.random() * 2 ** 16);
  /** A refusal that another server might not give, and the servers that have been dialled since it first came. */
  #doubt: { reason: string; sinceMs: number; asked: Set<string> } | undefined;

  /** `leavesAtOnce` puts a long shot before a second try of a lost server, for a client that nothing covers meanwhile. */
  constructor(
    given: string[],
    private readonly leavesAtOnce = false,
  ) {
    this.#given = [...given];
  }

  get dialled(): string {
    return this.#dialled;
  }

  /** The server by which it last got in. */
  get entered(): string | undefined {
    return this.#entered;
  }

  /** That server, unless it has failed since. */
  get working(): string[] {
    return this.#entered && !this.#failed.has(this.#entered) ? [this.#entered] : [];
  }

  get named(): string[] {
    return this.#named;
  }

  /** Begins a round at this URL, if the application has given it or the client last got in there. */
  beginAt(url: string | undefined): void {
    this.#rotate(this.#given.indexOf(url ?? ""));
    this.#tried.clear();
    this.#isLongShotDue = false;
    const staysAtNamed = url === this.#entered && !this.#given.includes(url ?? "");
    this.#entered = this.#answered = staysAtNamed ? url : undefined;
    this.#doubt = undefined;
  }

  /** A client that `isPlaying` has time to find out whether a server that failed is back. */
  next(isPlaying: boolean, company = ALONE): string {
    const round = [...this.#given, ...this.working, ...company.alive];
    const isRoundOver = round.every((url) => this.#tried.has(url));
    if (isRoundOver) this.#tried.clear();
    const takesLongShot = isRoundOver && this.#isLongShotDue && !company.triesLongShots;
    const drawbacks = (url: string) =>
      4 * Number(!isPlaying && this.#failed.has(url)) +
      2 * Number(url === this.#entered) +
      Number(company.taken.includes(url));
    const [best = ""] = round.filter((url) => !this.#tried.has(url)).sort((a, b) => drawbacks(a) - drawbacks(b));
    this.#dialled = this.#answered ?? (takesLongShot ? this.#longShot(round, company) : undefined) ?? best;
    this.#answered = undefined;
    this.#tried.add(this.#dialled);
    this.#rotate(this.#given.indexOf(this.#dialled) + 1);
    return this.#dialled;
  }

  /** One server of each kind, to try beside one that is slow to answer. */
  spares(slow: string): string[] {
    const others = (urls: (string | undefined)[]) =>
      urls.filter((url) => url !== undefined).filter((url) => url !== slow);
    const named = others(this.#named);
    return [...new Set(others([this.#entered, others(this.#given)[0], named[this.#firstShot % named.length]]))];
  }

  /** That spare is dialled next. */
  onAnswered(spare: string): void {
    this.#answered = spare;
  }

  onEntered(): void {
    this.#entered = this.#dialled;
    this.#failed.delete(this.#dialled);
    this.#isLongShotDue = false;
    this.#failedRounds = 0;
    this.#doubt = undefined;
  }

  onNamed(machines: string[]): void {
    const isHidden = (url: string) => this.#given.some((given) => isBehindProxy(url, given));
    this.#named = machines.filter((url) => !isHidden(url)).map(canonical);
    this.#hidden = machines.filter(isHidden).map(canonical);
  }

  /** Its link needs a successor. With `no_answer` it may be the client's own network that is gone. */
  onLeaving({ reason }: RelayError): void {
    if (reason === "asked_to_move") return;
    this.#tried.clear();
    if (reason === "no_answer" || NO_FAULT.includes(reason)) return;
    this.#tried.add(this.#dialled);
    this.#failed.add(this.#dialled);
    this.#isLongShotDue = this.leavesAtOnce;
  }

  /** Says whether the refusal is final. One server may be behind with keys or rooms, so the others are asked first. */
  onRefused(refusal: RelayError): boolean {
    const { reason } = refusal;
    this.#isLongShotDue = !NO_FAULT.includes(reason);
    if (this.#isLongShotDue) this.#failed.add(this.#dialled);
    else this.#doubt = undefined;
    this.#doubt?.asked.add(this.#dialled);
    if (!refusal.blamesToken && reason !== "no_such_room") return refusal.isFinal;

    if (this.#doubt?.reason !== reason) {
      this.#doubt = { reason, sinceMs: performance.now(), asked: this.#doubt?.asked ?? new Set([this.#dialled]) };
    }
    const { sinceMs, asked } = this.#doubt;
    const wasAsked = (url: string) => asked.has(url);
    const hasAskedAll = this.#given.every(wasAsked) && (this.#named.length === 0 || this.#named.some(wasAsked));
    return hasAskedAll && (refusal.blamesToken || performance.now() - sinceMs >= ROOM_ARRIVES_MS);
  }

  /** A server that has just been lost comes only once the others have had their turn. */
  #longShot(round: string[], company: Company): string | undefined {
    const shots = this.#failedRounds++;
    const hiddenTurn = this.#failedRounds / ROUNDS_PER_HIDDEN;
    const hidden = Number.isInteger(hiddenTurn) ? this.#hidden[hiddenTurn % this.#hidden.length] : undefined;
    const lost = [this.#entered, ...company.entered].filter((url) => url && !round.includes(url));
    const named = [...new Set([...this.#named, ...company.named])].filter((url) => ![...round, ...lost].includes(url));
    const choices = shots < named.length ? named : [...named, ...lost];
    return hidden ?? choices[(this.#firstShot + shots) % choices.length];
  }

  #rotate(places: number): void {
    this.#given.push(...this.#given.splice(0, places));
  }
}
