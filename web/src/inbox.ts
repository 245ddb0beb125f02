import type { Clock } from "./gate.js";
import type { Line } from "./line.js";
import { useRecent } from "./recent.js";
import {
  fromBase64,
  type Manifest,
  MESSAGE_LIFE_MS,
  type MessageSender,
  type MessageText,
  type RoomMessage,
} from "./room-message.js";

/** Far more than a room has in a message's life, or has retained values from. */
const MOST_SPEAKERS = 64;

/** The sound's lag may change while a message waits, so it is read again this often. */
const LOOK_MS = 20;

/** A speaker's message that would wait past its fence is handed over this long before, since a timer may be late. */
const BEFORE_FENCE_MS = 20;

/** What a server lacks itself reaches its listeners unasked, and most often within the first of these. */
const FIRST_ASK_MS = 40;
const ASK_EVERY_MS = 250;
const MOST_ASKED = 32;

/** By so many statuses a server has named every sender, so one that appears later has only just begun. */
const STATUSES_TO_KNOW_SENDERS = 4;

/** The socket that an item came by. */
export type Source = Pick<Line, "order"> & { readonly clock: Clock };

interface Stay {
  /** When the listener began. */
  readonly fromMs: number;
  statuses: number;
  /** The newest that a status has shown. */
  floorGrant: number;
}

export interface InboxEvents {
  onMessage(message: RoomMessage): void;
  onMissed(sender: MessageSender, count: number): void;
  /** How long after its capture this moment of a participant's sound, or of the room's, is played. */
  lagMs(participant: string, captureMs: number): number;
}

/**
 * Hands over each sender's messages once and in order, each when its moment is played. It outlives connections, and takes
 * copies from any number of them.
 */
export class Inbox {
  readonly #backends = new Map<string, Run>();
  /** The one that was heard of longest ago is first. */
  readonly #speakers = new Map<string, Run>();
  readonly #stay: Stay = { fromMs: performance.now(), statuses: 0, floorGrant: 0 };
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly events: InboxEvents) {}

  onItem(item: MessageText | Manifest, source: Source): void {
    const isBackend = item.sender.startsWith("0.");
    const make = () => new Run(item.sender, this.#stay, this.events, source);
    const run = useRecent(isBackend ? this.#backends : this.#speakers, item.sender, MOST_SPEAKERS, make);
    run.source = source;
    if (item.type === "message") run.onMessage(item, source.clock);
    else run.onManifest(item, source.clock);
    this.#advance();
  }

  /** Takes the floor's grant from a status. */
  onStatus(grant: number): void {
    this.#stay.statuses++;
    this.#stay.floorGrant = Math.max(this.#stay.floorGrant, grant);
  }

  /** No more sound is to come, so a message whose moment is past waits no longer, and any other is missed. */
  onRoomEnded(): void {
    for (const run of this.#runs()) run.finish();
    this.close();
  }

  close(): void {
    clearTimeout(this.#timer);
    for (const run of this.#runs()) run.close();
  }

  #runs(): Run[] {
    return [...this.#backends.values(), ...this.#speakers.values()];
  }

  #advance(): void {
    const waitMs = Math.min(...this.#runs().map((run) => run.advance()));
    clearTimeout(this.#timer);
    if (waitMs < Infinity) this.#timer = setTimeout(() => this.#advance(), Math.ceil(waitMs));
  }
}

/** One sender's messages. */
class Run {
  /** Every number up to this has been handed over or given up. */
  #done = 0;
  /** Those up to this may be from before the listener joined, and so are never missed. */
  #notOwed = 0;
  /** Those up to this are known to be. */
  #oldUpTo = 0;
  #manifest: Manifest | undefined;
  #fence = { floorGrant: 0, leftMs: () => -Infinity };
  readonly #held = new Map<number, Omit<RoomMessage, "sender">>();
  /** When each higher `last` became known. */
  #known: { last: number; atMs: number }[] = [];
  #askAtMs = Infinity;
  #hasEnded = false;

  constructor(
    private readonly id: string,
    private readonly stay: Stay,
    private readonly events: InboxEvents,
    /** Where it was last heard of. A server that starts to play names every sender. */
    public source: Source,
  ) {}

  onMessage({ number, sentMs, captureMs: onServerMs, topic, data: encoded, retain }: MessageText, clock: Clock): void {
    if (number <= this.#done || this.#held.has(number)) return;
    const local = (serverMs: number) => performance.now() - clock.ageMs(serverMs);
    const captureMs = onServerMs === undefined ? undefined : local(onServerMs);
    const data = fromBase64(encoded);
    this.#held.set(number, { number, topic, data, text: new TextDecoder().decode(data), captureMs, retain });
    if (local(sentMs) < this.stay.fromMs) this.#oldUpTo = Math.max(this.#oldUpTo, number);
    this.#onKnown(number);
  }

  /** Two servers' manifests may pass each other. */
  onManifest(manifest: Manifest, clock: Clock): void {
    const { first, last, untilMs = Infinity, floorGrant = Infinity } = manifest;
    const former = this.#manifest;
    if (!former && this.stay.statuses < STATUSES_TO_KNOW_SENDERS) this.#notOwed = Math.max(this.#notOwed, last);
    if (!former || last > former.last || (last === former.last && first >= former.first)) this.#manifest = manifest;
    const leftMs = untilMs === Infinity ? () => Infinity : () => -clock.ageMs(untilMs);
    if (leftMs() >= this.#fence.leftMs() || floorGrant > this.#fence.floorGrant) this.#fence = { floorGrant, leftMs };
    this.#onKnown(last);
  }

  close(): void {
    this.#held.clear();
    this.#known = [];
    this.#manifest = undefined;
  }

  finish(): void {
    this.#hasEnded = true;
    this.#handOver();
  }

  /** Hands over all that is due, asks for what is missing, and returns how long until it should be called again. */
  advance(): number {
    const { waitMs, needsFence } = this.#handOver();
    const lacking = this.#lacking();
    if (lacking.length === 0 && !needsFence) {
      this.#askAtMs = Infinity;
    } else if (performance.now() >= this.#askAtMs) {
      this.#askAtMs = performance.now() + ASK_EVERY_MS;
      this.source.order(`resend ${[this.id, ...lacking].join(" ")}`);
    } else if (this.#askAtMs === Infinity) {
      this.#askAtMs = performance.now() + FIRST_ASK_MS;
    }
    return Math.min(waitMs, this.#askAtMs - performance.now());
  }

  #handOver(): { waitMs: number; needsFence: boolean } {
    for (;;) {
      const missed = this.#passOverLost();
      if (missed > 0) this.events.onMissed(this.#sender, missed);
      const held = this.#held.get(this.#done + 1);
      const fenceMs = this.#fenceMs;
      if (!held || fenceMs <= 0) return { waitMs: this.#patienceMs, needsFence: held !== undefined };
      const { captureMs } = held;
      const playedMs = captureMs === undefined ? 0 : captureMs + this.events.lagMs(this.#sender.participant, captureMs);
      const playedInMs = playedMs - performance.now();
      const waitMs = this.#hasEnded ? 0 : Math.min(playedInMs, fenceMs - BEFORE_FENCE_MS);
      if (waitMs > 0)
        return { waitMs: Math.min(waitMs, LOOK_MS), needsFence: waitMs < playedInMs && fenceMs < ASK_EVERY_MS };
      this.#held.delete(++this.#done);
      this.events.onMessage({ ...held, sender: this.#sender });
    }
  }

  /** Moves on to the first message that can be handed over or is worth waiting for, and returns how many were missed. */
  #passOverLost(): number {
    let missed = 0;
    for (;;) {
      this.#known = this.#known.filter(({ last }) => last > this.#done);
      const [known] = this.#known;
      if (!known) return missed;
      const next = this.#done + 1;
      let upTo = Math.min(this.#nextPossible() - 1, known.last);
      if (upTo < next) {
        if (this.#isFromBeforeJoin(next)) this.#notOwed = Math.max(this.#notOwed, next);
        else if (this.#isWorthWaitingFor(next)) return missed;
        upTo = next;
      }
      missed += Math.max(0, upTo - Math.max(this.#done, this.#notOwed));
      this.#held.delete(upTo);
      this.#done = upTo;
    }
  }

  #isWorthWaitingFor(number: number): boolean {
    const ready = this.#fenceMs > 0 ? this.#held.get(number) : undefined;
    if (this.#hasEnded) return ready !== undefined && (ready.captureMs ?? 0) <= performance.now();
    return ready !== undefined || this.#patienceMs > 0;
  }

  /** How much longer the next message is waited for. */
  get #patienceMs(): number {
    return (this.#known[0]?.atMs ?? Infinity) + MESSAGE_LIFE_MS - performance.now();
  }

  /** For how much longer the next message may be handed over. A fence from before it may be about to end, and would hurry it. */
  get #fenceMs(): number {
    const isListed = (this.#manifest?.last ?? 0) > this.#done;
    return !isListed || this.#fence.floorGrant < this.stay.floorGrant ? 0 : this.#fence.leftMs();
  }

  #lacking(): number[] {
    const { first = Infinity, retained = [] } = this.#manifest ?? {};
    const numbers = retained.filter((number) => number < first && number > this.#done && !this.#held.has(number));
    const last = this.#known.at(-1)?.last ?? 0;
    for (let number = Math.max(first, this.#done + 1); number <= last && numbers.length < MOST_ASKED; number++) {
      if (!this.#held.has(number)) numbers.push(number);
    }
    return numbers;
  }

  get #sender(): MessageSender {
    return { id: this.id, participant: this.#manifest?.participant ?? "" };
  }

  #onKnown(last: number): void {
    if (last > (this.#known.at(-1)?.last ?? this.#done)) this.#known.push({ last, atMs: performance.now() });
  }

  /** The lowest number that is here or may still come. */
  #nextPossible(): number {
    const { first = 1, retained = [] } = this.#manifest ?? {};
    const kept = [...retained, ...this.#held.keys()].filter((number) => number > this.#done);
    return Math.min(Math.max(first, this.#done + 1), ...kept);
  }

  /** Of those, only the retained values are wanted. */
  #isFromBeforeJoin(number: number): boolean {
    return number <= this.#oldUpTo && this.#manifest?.retained.includes(number) === false;
  }
}
