import type { Admission } from "./admission.js";
import { type Grant, keepBound } from "./binding.js";
import { type Company, Doors } from "./doors.js";
import { type Events, Keeper } from "./keeper.js";
import type { Status } from "./line.js";
import type { Link } from "./link.js";
import { watchPulse } from "./pulse.js";
import type { RelayError } from "./relay-error.js";
import { encodeMicrophone, requireEncoder } from "./socket-microphone.js";
import type { Transport } from "./transports.js";
import { negotiate, peerConnection } from "./webrtc.js";

const FIRST_MOVE_WAIT_MS = 500;
const LONGEST_MOVE_WAIT_MS = 60_000;

/** What a speaker's ways share. */
export interface Caster {
  readonly track: MediaStreamTrack;
  readonly admission: Admission;
  readonly urls: string[];
  ways(): Way[];
  /** Tells the nodes that its sources carry one microphone. */
  readonly app: string;
  grant(): Grant;
}

/** One of a speaker's ways in. It sends the microphone by one transport, and never gives that up. */
export class Way extends Keeper {
  /** Why it is down, unless it has only just begun. */
  setback: RelayError | undefined;
  /** Whether its UDP has been found blocked since it was last up. */
  #isBlocked = false;
  /** One for each link that is open. */
  readonly #bindings = new Set<() => void>();
  #move = { dueMs: 0, waitMs: FIRST_MOVE_WAIT_MS };

  constructor(
    private readonly caster: Caster,
    readonly transport: Transport,
    private readonly role: "main" | "backup",
    events: Events,
  ) {
    super(caster.admission, new Doors(caster.urls), { spreadMs: 0, quietAttempts: Infinity }, events);
  }

  /** A link that its node has bound to another grant is about to be off the air. */
  override get status(): Status | undefined {
    const [status, grant] = [super.status, this.caster.grant()];
    const isMisbound = typeof grant === "number" && status?.boundTo && status.boundTo !== grant;
    return isMisbound ? { ...status, onAir: false } : status;
  }

  get isUp(): boolean {
    return this.state === "connected";
  }

  /** Whether a link of its own goes on sending, with no server to say whether that is heard. */
  get sendsUnseen(): boolean {
    return this.link?.isClosed === false && !this.status;
  }

  /** Call it when the caster's grant has changed. */
  rebind(): void {
    for (const check of this.#bindings) check();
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

  /** A long shot may take seconds to fail, so only the main way tries one, unless its UDP is blocked. */
  protected override company(): Company {
    const others = this.caster.ways().filter((way) => way !== this);
    const sound = others.filter((way) => !way.setback);
    return {
      taken: sound.map(({ doors }) => doors.dialled),
      alive: [
        ...others.flatMap(({ doors }) => doors.working),
        ...sound.flatMap(({ doors, status }) => (status ? doors.named : [])),
      ],
      named: others.flatMap(({ doors }) => doors.named),
      entered: others.map(({ doors }) => doors.entered),
      triesLongShots: this.role !== "main" && !this.caster.ways().some((way) => way.#isBlocked),
    };
  }

  /** One node may be behind with keys or rooms. While another way is up, it is for that way's node to end the speaker. */
  protected override onRefused(refusal: RelayError, isFinal: boolean): "end" | "retry" {
    this.setback = refusal;
    this.#isBlocked ||= refusal.reason === "udp_blocked";
    const isVouchedFor = this.caster.ways().some((way) => way !== this && way.isUp);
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

  protected override async dial(link: Link, base: URL, token: string): Promise<void> {
    const { track, app } = this.caster;
    const grant = this.caster.grant();
    const query = new URLSearchParams({ app, ...(grant && { grant: String(grant) }), way: this.role });
    // A WebSocket need not stop sending, since its audio cannot overtake the order.
    let sender: RTCRtpSender | undefined;
    const setSending = (sends: boolean) => sender?.replaceTrack(sends ? track : null).catch(() => link.close());
    const binding = keepBound(link, this.caster.grant, setSending);
    this.#bindings.add(binding);
    link.onClose(() => this.#bindings.delete(binding));
    if (this.transport === "webrtc") {
      const peer = peerConnection(link);
      sender = peer.addTransceiver(track, { direction: "sendonly" }).sender;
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
