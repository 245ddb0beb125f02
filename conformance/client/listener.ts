/** A listener with a standby: docs/protocol-listen.md. It does not ask for lost datagrams again. */
import { nowMs } from "./clock.js";
import type { Share } from "./crypto.js";
import { Locator, Purpose, type Relay } from "./door.js";
import type { Frame } from "./frame.js";
import { Gate, type Verdict } from "./gate.js";
import {
  type Credentials,
  type Receipt,
  Request,
  readReceipt,
  type Standby,
  type Welcome,
  writeCover,
  writeJoin,
  writeShow,
  writeStandBy,
} from "./listen-wire.js";
import { Network } from "./network.js";
import { Seat, type SeatEvents } from "./seat.js";
import { Caller } from "./session.js";
import { type Address, EMPTY, Malformed, type Reason } from "./wire.js";

const TICK_MS = 25;
const RENEW_COVER_MS = 400;
const TAKE_OVER_MS = 500;
const SEARCH_AFTER_MS = 1500;
const DIAL_MS = 1000;
const STANDBY_SILENCE_MS = 2800;
const RENEW_MS = 60_000;
const RENEW_AGAIN_MS = 2500;
const FINAL: Reason[] = ["BAD_TOKEN", "TOKEN_EXPIRED", "WRONG_ROLE", "ROOM_ENDED", "REPLACED", "REMOVED"];

export interface ListenerOptions {
  relay: Relay;
  room: string;
  participant: string;
  token: string;
  /** The cell to try first, or empty. */
  cell: string;
  /** The keys that may certify a receipt: the URL's, and those that replace it or that it replaces. */
  clusterKeys(): Buffer[];
  onJoin(receipt: Receipt): void;
  /** Every frame that arrives. Only those with the verdict `play` may be played. */
  onFrame(frame: Frame, verdict: Verdict, atMs: number): void;
}

export class Listener {
  /** Why it has stopped for good, if it has. */
  ended: Reason | undefined;
  /** What its pings say of its network. It does not measure that itself. */
  strainMs: number | undefined;
  private main: Seat | undefined;
  private spare: Seat | undefined;
  private candidate: Seat | undefined;
  private cell: string;
  private receipt = EMPTY;
  private ticket: Share | undefined;
  /** Whether a join of ours may have committed without our knowing. It would replace our own seat. */
  private joinIsOpen = false;
  private mustMove = false;
  private mayResume = false;
  private avoid = "";
  private seatedMs = 0;
  private coveredMs = 0;
  private searchAtMs = 0;
  private spareAtMs = 0;
  private renewAtMs = 0;
  private closed = false;
  private readonly gate = new Gate();
  private readonly network = new Network();
  private readonly locator: Locator;
  private readonly ticker = setInterval(() => this.tick(), TICK_MS);
  private readonly events: SeatEvents = {
    onWelcome: (seat, welcome) => this.welcomed(seat, welcome),
    onStandby: (seat, standby) => this.offered(seat, standby),
    onRenewed: (seat, credentials) => this.renewed(seat, credentials),
    onMove: (seat, leaveCell) => this.moved(seat, leaveCell),
    onEnd: (seat, reason) => this.refused(seat, reason),
    onFrame: (frame, ageMs, atMs) => this.options.onFrame(frame, this.gate.judge(frame, ageMs), atMs),
  };

  constructor(private readonly options: ListenerOptions) {
    this.cell = options.cell;
    this.locator = new Locator(this.network, options.relay.doors);
    void this.search();
  }

  get server(): string | undefined {
    return this.main?.name;
  }

  get standby(): string | undefined {
    return this.spare?.name;
  }

  /** Whether its standby welcomed it on a voucher, with no offer. */
  get standbyTookVoucher(): boolean {
    return this.standby !== undefined && !this.spare?.session.server;
  }

  /** Stops its pings and failovers, and goes on receiving. */
  fallSilent(): void {
    clearInterval(this.ticker);
  }

  close(politely = true): void {
    if (this.closed) return;
    this.closed = true;
    clearInterval(this.ticker);
    for (const seat of [this.main, this.spare, this.candidate]) {
      if (politely) seat?.leave();
      else seat?.session.close();
    }
    this.network.close();
  }

  private tick(): void {
    if (this.candidate && this.candidate.silentMs > DIAL_MS) this.drop(this.candidate);
    if (this.spare && this.spare.silentMs > (this.spare.name ? STANDBY_SILENCE_MS : DIAL_MS)) this.drop(this.spare);
    this.failOver();
    if (this.main?.pingIsDue) this.pingServer();
    if (this.spare?.pingIsDue) this.spare.ping(false, this.main?.name ?? "", "");
    if (this.main && nowMs() > this.renewAtMs) {
      this.renewAtMs = nowMs() + RENEW_AGAIN_MS;
      this.main.session.send(Buffer.of(Request.RENEW));
    }
    const starvedMs = nowMs() - Math.max(this.seatedMs, this.main?.fedMs ?? 0, this.spare?.fedMs ?? 0);
    const needsSeat = !this.main || this.mustMove || starvedMs > SEARCH_AFTER_MS;
    if (needsSeat && !this.candidate && nowMs() > this.searchAtMs) void this.search();
  }

  private failOver(): void {
    const { main, spare } = this;
    if (!spare?.name) return;
    const deliveredMs = Math.max(main?.fedMs ?? 0, this.seatedMs);
    if (!main || (this.coveredMs > 0 && spare.fedMs - deliveredMs > TAKE_OVER_MS)) {
      this.spare = undefined;
      this.avoid = main?.name ?? this.avoid;
      this.sit(spare);
    } else if (main.overdue && nowMs() - this.coveredMs > RENEW_COVER_MS) {
      this.coveredMs = nowMs();
      spare.session.send(writeCover(this.gate.mark));
    } else if (!main.overdue && this.coveredMs > 0) {
      this.coveredMs = 0;
      spare.session.send(Buffer.of(Request.REST));
    }
  }

  private sit(seat: Seat): void {
    this.main?.leave();
    this.main = seat;
    this.seatedMs = nowMs();
    this.coveredMs = 0;
    this.mustMove = false;
    this.mayResume = true;
    this.pingServer();
  }

  private pingServer(): void {
    this.main?.ping(true, this.standby ?? "", this.avoid, this.strainMs);
  }

  /** Tries its ticket once, and after that joins afresh. */
  private async search(): Promise<void> {
    this.searchAtMs = Number.POSITIVE_INFINITY;
    const resume = this.mayResume;
    this.mayResume = false;
    const purpose = resume ? Purpose.RESUME : Purpose.JOIN;
    const [address] = await this.locator.servers({ purpose, room: this.options.room, cell: this.cell });
    this.searchAtMs = nowMs() + 100 + Math.random() * 400;
    if (!address || this.closed) return;
    this.joinIsOpen ||= !resume;
    this.candidate = this.dial(address, resume ? this.ticket : undefined);
  }

  private dial(address: Address, ticket: Share | undefined, behind = "", advised?: Standby): Seat {
    const body = () => (ticket ? writeStandBy(behind) : writeJoin(this.options.token, this.receipt));
    return new Seat(this.network, { address, clusterKey: this.options.relay.key, ticket, advised, body }, this.events);
  }

  private welcomed(seat: Seat, { joined, standby }: Welcome): void {
    if (joined) {
      const receipt = this.verified(joined.receipt);
      this.keep(joined);
      this.cell = receipt.server.cell;
      this.joinIsOpen = false;
      this.options.onJoin(receipt);
    }
    if (seat !== this.candidate) return;
    this.candidate = undefined;
    if (this.spare) this.drop(this.spare);
    this.sit(seat);
    if (standby) this.offered(seat, standby);
  }

  private renewed(seat: Seat, credentials: Credentials): void {
    if (seat !== this.main) return;
    this.verified(credentials.receipt);
    this.keep(credentials);
    if (this.spare?.name) this.spare.session.send(writeShow(credentials.ticket));
  }

  private keep({ receipt, ticket }: Credentials): void {
    this.receipt = receipt;
    this.ticket = ticket;
    this.renewAtMs = nowMs() + RENEW_MS * (1 + Math.random());
  }

  private verified(receipt: Buffer): Receipt {
    for (const key of this.options.clusterKeys()) {
      try {
        return readReceipt(receipt, this.options.participant, key);
      } catch (error) {
        if (!(error instanceof Malformed)) throw error;
      }
    }
    throw new Malformed("a receipt that no key of the cluster certifies");
  }

  private offered(seat: Seat, standby: Standby): void {
    // A standby that is still being dialled gets its chance first.
    const keepsOld = this.spare && (this.spare.name ?? standby.name) === standby.name;
    if (seat !== this.main || keepsOld || nowMs() < this.spareAtMs) return;
    this.spare?.leave();
    this.coveredMs = 0;
    this.spare = this.dial(standby.address, this.ticket, seat.name, standby);
  }

  private moved(seat: Seat, leaveCell: boolean): void {
    if (seat === this.spare) this.drop(seat);
    if (seat !== this.main) return;
    this.mustMove = true;
    this.mayResume = !leaveCell;
  }

  private refused(seat: Seat, reason: Reason): void {
    // A ticket under a retired key is refused each time, and each refusal brings a new offer.
    if (seat === this.spare && reason === "BAD_TOKEN") this.spareAtMs = nowMs() + DIAL_MS;
    const byOurselves = reason === "REPLACED" && this.joinIsOpen;
    const ticketLapsed = reason === "TOKEN_EXPIRED" && seat.session.caller === Caller.TICKET;
    if (FINAL.includes(reason) && !byOurselves && !ticketLapsed && seat !== this.spare) {
      this.ended = reason;
      this.close();
    } else {
      this.drop(seat);
    }
  }

  private drop(seat: Seat): void {
    seat.leave();
    if (seat === this.main) this.main = undefined;
    if (seat === this.candidate) this.candidate = undefined;
    if (seat !== this.spare) return;
    this.spare = undefined;
    this.coveredMs = 0;
    this.pingServer();
  }
}
