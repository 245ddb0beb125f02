import type { Admission } from "./admission.js";
import type { Company, Doors } from "./doors.js";
import { type Events, Keeper } from "./keeper.js";
import type { Link } from "./link.js";
import type { RelayError } from "./relay-error.js";

const FIRST_MOVE_WAIT_MS = 500;
const LONGEST_MOVE_WAIT_MS = 60_000;

/** What the ways of a speaker or a monitor share. */
export interface Team {
  readonly admission: Admission;
  ways(): Teammate[];
}

/** One of several ways that carry the same audio at once, through different machines. */
export abstract class Teammate extends Keeper {
  /** Why it is down, unless it has only just begun. */
  setback: RelayError | undefined;
  /** Whether its UDP has been found blocked since it was last up. */
  #isBlocked = false;
  #move = { dueMs: 0, waitMs: FIRST_MOVE_WAIT_MS };

  protected constructor(
    private readonly team: Team,
    doors: Doors,
    protected readonly role: "main" | "backup",
    events: Events,
  ) {
    super(team.admission, doors, { spreadMs: 0, quietAttempts: Infinity }, events);
  }

  get isUp(): boolean {
    return this.state === "connected";
  }

  /** Looks for another machine, less and less often, since there may be none within reach. */
  moveAway(): void {
    const { dueMs, waitMs } = this.#move;
    if (performance.now() < dueMs) return;
    this.#move = { dueMs: performance.now() + waitMs, waitMs: Math.min(2 * waitMs, LONGEST_MOVE_WAIT_MS) };
    this.link?.move();
  }

  onApart(): void {
    this.#move = { dueMs: 0, waitMs: FIRST_MOVE_WAIT_MS };
  }

  /** A long shot may take seconds to fail, so only the main way tries one, unless its UDP is blocked. */
  protected override company(): Company {
    const others = this.team.ways().filter((way) => way !== this);
    const sound = others.filter((way) => !way.setback);
    return {
      taken: sound.map(({ doors }) => doors.dialled),
      alive: [
        ...others.flatMap(({ doors }) => doors.working),
        ...sound.flatMap(({ doors, status }) => (status ? doors.named : [])),
        ...(this.status?.move ? this.doors.named : []),
      ],
      named: others.flatMap(({ doors }) => doors.named),
      entered: others.map(({ doors }) => doors.entered),
      triesLongShots: this.role !== "main" && !this.team.ways().some((way) => way.#isBlocked),
    };
  }

  /** One node may be behind with keys or rooms. While another way is up, it is for that way's node to end the client. */
  protected override onRefused(refusal: RelayError, isFinal: boolean): "end" | "retry" {
    this.setback = refusal;
    this.#isBlocked ||= refusal.reason === "udp_blocked";
    const isVouchedFor = this.team.ways().some((way) => way !== this && way.isUp);
    return refusal.reason === "unsupported_browser" || (isFinal && !isVouchedFor) ? "end" : "retry";
  }

  protected override onLink(link: Link | undefined): void {
    if (!link) return;
    this.setback = undefined;
    this.#isBlocked = false;
  }

  protected override onLost(link: Link, cause: RelayError): void {
    this.setback = cause;
    this.#isBlocked ||= cause.reason === "udp_blocked";
    if (cause.reason === "udp_blocked") link.close();
  }
}

export function machines(ways: Teammate[]): number {
  return new Set(ways.map(({ status }) => status?.machine)).size;
}

/** Ways that are all on one machine would fail together. The one that is heard stays. */
export function keepApart(ways: Teammate[]): void {
  const told = ways.filter((way) => way.status);
  const mover = told.findLast(({ status }) => !status?.onAir);
  if (machines(told) > 1) for (const way of told) way.onApart();
  else if (told.length > 1 && mover?.status?.otherMachines?.length) mover.moveAway();
}
