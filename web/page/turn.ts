import { type Options, Speaker, type Status } from "../src/index.js";
import { isOnStage } from "../src/monitor.js";
import type { Backstage, Pass } from "./backstage.js";

/** A speaker who connects again yields to their own last connection too, but for 300 ms at most. */
const YIELDS_TO_ANOTHER_MS = 1500;

/** A failover takes less. Somebody who has been cut off for longer may have stopped minding the microphone. */
const CUT_OFF_MS = 15_000;

/** A status comes each second, and with each change of the floor. */
const IN_TOUCH_MS = 2000;

export interface TurnEvents extends Pick<Options, "onState" | "onStatus"> {
  /** The turn cannot go on, and should be closed. A later status may outdate `why`. */
  onLost(why: string, isOutdatedBy?: (later: Status) => boolean): void;
}

/**
 * One turn at the floor: an open microphone, from asking for the floor until leaving or losing it. It is bound to one
 * grant, so a page that is out of touch is not heard when the floor comes back.
 */
export class Turn {
  readonly speaker: Speaker;
  /** The newest grant known to be ours, or 0. */
  #grant = 0;
  /** Until then, a grant of ours may be that of the last turn. */
  #isAnswered = false;
  /** The last status that showed our grant in force. */
  #held: { atMs: number; inHandOff: boolean } | undefined;
  /** When a status last showed us on air during a hand-off. */
  #onAirInHandOffMs = -Infinity;
  #yieldingSinceMs: number | undefined;
  /** On the wall clock, which goes on while the device sleeps. The wait for the first status counts too. */
  #toldAtMs = Date.now();
  readonly #watchdog = setInterval(() => this.#watch(), 250);
  readonly #over = new AbortController();

  constructor(
    private readonly stream: MediaStream,
    private readonly backstage: Backstage,
    private readonly pass: Pass,
    private readonly events: TurnEvents,
  ) {
    this.speaker = new Speaker(stream, {
      ...pass,
      grant: "next",
      onState: events.onState,
      onStatus: (now) => this.#onStatus(now),
    });
  }

  /** When a cue is called off, a server may report once between our old grant and our new one. That is no time off air. */
  get status(): Status | undefined {
    const { status } = this.speaker;
    const isOursNext = status && (status.handOff ?? status).speaker === status.participant;
    const isBetweenGrants = isOursNext && performance.now() - this.#onAirInHandOffMs < IN_TOUCH_MS;
    return isBetweenGrants ? { ...status, onAir: true } : status;
  }

  async takeFloor(): Promise<void> {
    this.#onGranted(await this.backstage.takeFloor(this.pass, this.#over.signal));
    this.#isAnswered = true;
  }

  close(): void {
    this.#over.abort();
    clearInterval(this.#watchdog);
    this.speaker.close();
    for (const track of this.stream.getTracks()) track.stop();
    this.backstage.release(this.pass, this.#grant);
  }

  #onGranted(grant: number): void {
    if (grant <= this.#grant) return;
    this.#grant = grant;
    this.speaker.bindTo(grant);
  }

  /** A hand-off can lead straight back to us under a new grant, as when a cue is called off. The turn then goes on. */
  #followHandOffToUs(status: Status): void {
    if (this.#grant === 0) return;
    const { grant, speaker } = status.handOff ?? status;
    if (status.handOff ? status.onAir : status.grant === this.#grant) {
      this.#held = { atMs: Date.now(), inHandOff: status.handOff !== undefined };
    }
    const isStraight = this.#held && Date.now() - this.#held.atMs < IN_TOUCH_MS;
    const isDue = status.handOff ? !status.onAir : this.#held?.inHandOff;
    if (isStraight && isDue && speaker === status.participant) this.#onGranted(grant);
  }

  #watch(): void {
    if (Date.now() - this.#toldAtMs > CUT_OFF_MS) {
      this.events.onLost("The connection was lost, so your microphone is off. To speak again, press Take the floor.");
    }
  }

  /** Grants are compared, since a floor that is taken again at once may never show as ours. */
  #onStatus(status: Status): void {
    const nowMs = performance.now();
    this.#toldAtMs = Date.now();
    if (status.onAir && status.handOff) this.#onAirInHandOffMs = nowMs;
    this.#yieldingSinceMs = status.yielding ? (this.#yieldingSinceMs ?? nowMs) : undefined;
    const isOurs = !status.handOff && status.speaker === status.participant;
    // A grant to the holder changes nothing, so a later one of ours means that the floor was lost in between.
    if (isOurs && (this.#grant === 0 || !this.#isAnswered)) this.#onGranted(status.grant);
    this.#followHandOffToUs(status);
    // The holder talks on until a hand-off can finish. One that is cut off in a cue has yet to be told why.
    const floor = status.onAir || status.handOff?.inMs ? status : (status.handOff ?? status);
    const isOursNext = floor !== status && floor.speaker === status.participant;
    if (this.#grant > 0 && floor.grant > this.#grant && !isOursNext) {
      const namesHolder = floor.speaker !== "" && !isOurs && floor.speaker !== "@stage";
      const what = namesHolder
        ? `“${this.backstage.nameOf(floor.speaker)}” has the floor now`
        : "The floor was taken from you";
      this.events.onLost(`${what}, and your microphone is off. To speak again, press Take the floor.`, (later) => {
        // Another server may still show the floor as ours, and putting a voice back need not change the grant.
        const isOursAgain = hasFloor(later) && performance.now() - nowMs > IN_TOUCH_MS;
        return isOursAgain || (namesHolder && later.grant > floor.grant);
      });
    } else if (nowMs - (this.#yieldingSinceMs ?? nowMs) > YIELDS_TO_ANOTHER_MS) {
      this.events.onLost(
        `Another tab or device is on air as ${status.participant}, so this microphone is off. Leave the floor there first, or ask for a link of your own.`,
      );
    }
    this.events.onStatus?.(status);
  }
}

function hasFloor(status: Status): boolean {
  return status.speaker === status.participant || isOnStage(status);
}
