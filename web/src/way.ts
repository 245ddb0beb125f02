import type { Admission } from "./admission.js";
import { type Events, Keeper } from "./keeper.js";
import type { Status } from "./line.js";
import type { Link } from "./link.js";
import { watchPulse } from "./pulse.js";
import type { RelayError } from "./relay-error.js";
import { encodeMicrophone, requireEncoder } from "./socket-microphone.js";
import type { Transport } from "./transports.js";
import { canonical, isBehindProxy } from "./urls.js";
import { negotiate, peerConnection } from "./webrtc.js";

const FIRST_MOVE_WAIT_MS = 500;
const LONGEST_MOVE_WAIT_MS = 60_000;

/** What a speaker's ways share. */
export interface Caster {
  readonly track: MediaStreamTrack;
  readonly admission: Admission;
  /** Those that the application gave, and then any other that has worked. */
  readonly urls: Set<string>;
  ways(): Way[];
  /** How each source describes itself to its node. */
  declaration(): Record<string, string>;
}

/** One of a speaker's ways in. It sends the microphone by one transport, and never gives that up. */
export class Way extends Keeper {
  /** Why it is down, unless it has only just begun. */
  setback: RelayError | undefined;
  #url = "";
  /** The other machines that its node named last. */
  #neighbours: string[] = [];
  /** Attempts that have failed since it was last up. */
  #failures = 0;
  #longShots = 0;
  /** Whether its UDP has been found blocked since it was last up. */
  #isBlocked = false;
  readonly #tried = new Set<string>();
  #move = { dueMs: 0, waitMs: FIRST_MOVE_WAIT_MS };

  constructor(
    private readonly caster: Caster,
    readonly transport: Transport,
    private readonly role: "main" | "backup",
    events: Events,
  ) {
    super(caster.admission, { spreadMs: 0, quietAttempts: Infinity }, events);
  }

  get isUp(): boolean {
    return this.state === "connected";
  }

  /** Whether a link of its own goes on sending, with no server to say whether that is heard. */
  get sendsUnseen(): boolean {
    return this.link?.isClosed === false && !this.status;
  }

  override redial(): void {
    super.redial();
  }

  /** Replaces a link that is bound to the wrong grant, and does not let it be heard meanwhile. */
  rebind(): void {
    this.link?.move();
    if (this.status?.onAir) this.link?.close();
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

  protected override nextTransport(): Transport {
    return this.transport;
  }

  /** Goes round all that are known, and comes last to those of the other ways. */
  protected override nextUrl(): string {
    const others = this.caster.ways().filter((way) => way !== this && !way.setback);
    const known = [...this.caster.urls, ...others.flatMap((way) => (way.status ? way.#neighbours : []))];
    const isRoundOver = known.every((url) => this.#tried.has(url));
    if (isRoundOver) this.#tried.clear();
    const longShot = isRoundOver && this.#failures > 0 ? this.#longShot(known) : undefined;
    const untried = known.filter((url) => !this.#tried.has(url));
    this.#url = longShot ?? untried.find((url) => others.every((way) => way.#url !== url)) ?? untried[0] ?? "";
    this.#tried.add(this.#url);
    return this.#url;
  }

  /**
   * A machine that a lost node had named, which saves a speaker whose whole cell is gone. It may be out of reach and
   * take seconds to fail, so only the main way tries one, between rounds, unless its UDP is blocked.
   */
  #longShot(known: string[]): string | undefined {
    const named = [...new Set(this.caster.ways().flatMap((way) => way.#neighbours))].filter(
      (url) => !known.includes(url),
    );
    const tries = this.role === "main" || this.caster.ways().some((way) => way.#isBlocked);
    return tries ? named[this.#longShots++ % named.length] : undefined;
  }

  protected override onStatus(_link: Link, { otherMachines = [] }: Status): void {
    this.#neighbours = otherMachines.filter((url) => !isBehindProxy(url, this.#url)).map(canonical);
  }

  /** One node may be behind with keys or rooms. While another way is up, it is for that way's node to end the speaker. */
  protected override onRefused(refusal: RelayError, isFinal: boolean): "end" | "retry" {
    this.setback = refusal;
    this.#isBlocked ||= refusal.reason === "udp_blocked";
    this.#failures++;
    const isVouchedFor = this.caster.ways().some((way) => way !== this && way.isUp);
    return refusal.reason === "unsupported_browser" || (isFinal && !isVouchedFor) ? "end" : "retry";
  }

  protected override onLink(link: Link | undefined): void {
    if (!link) return;
    this.setback = undefined;
    this.#isBlocked = false;
    this.#failures = 0;
    this.caster.urls.add(this.#url);
  }

  protected override onLost(link: Link, cause: RelayError): void {
    this.setback = cause;
    this.#isBlocked ||= cause.reason === "udp_blocked";
    this.#tried.clear();
    this.#tried.add(this.#url);
    if (cause.reason === "udp_blocked") link.close();
  }

  protected override async dial(link: Link, base: URL, token: string): Promise<void> {
    const { track } = this.caster;
    const query = new URLSearchParams({ ...this.caster.declaration(), way: this.role });
    if (this.transport === "webrtc") {
      const peer = peerConnection(link);
      peer.addTransceiver(track, { direction: "sendonly" });
      return negotiate(link, peer, new URL(`whip?${query}`, base), token);
    }
    requireEncoder();
    const line = await link.openLine(new URL(`speak?${query}`, base), token);
    watchPulse(
      link,
      () => line.heardMs,
      () => [line],
    );
    await encodeMicrophone(link, track, (packet, captureMs) => {
      const serverMs = line.clock.toServerMs(captureMs);
      // Undated, it would be numbered and then dropped, and the frames after it would wait for it.
      if (serverMs === 0) return;
      const message = new Uint8Array(8 + packet.byteLength);
      new DataView(message.buffer).setBigUint64(0, BigInt(Math.floor(1000 * serverMs)));
      packet.copyTo(message.subarray(8));
      line.send(message);
    });
  }
}
