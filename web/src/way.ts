import { type Grant, keepBound } from "./binding.js";
import { Doors } from "./doors.js";
import type { Events } from "./keeper.js";
import type { Line, News, Status } from "./line.js";
import type { Link } from "./link.js";
import { watchPulse } from "./pulse.js";
import { encodeMicrophone, requireEncoder } from "./socket-microphone.js";
import { type Team, Teammate } from "./teammate.js";
import type { Transport } from "./transports.js";
import { peerConnection, publish } from "./webrtc.js";

/** A frame's level is its decibels relative to full scale plus 128, from 1 to this. */
const MAX_LEVEL = 127;

/** What a speaker's ways share. */
export interface Caster extends Team {
  readonly track: MediaStreamTrack;
  readonly urls: string[];
  /** Tells the nodes that its sources carry one microphone. */
  readonly app: string;
  grant(): Grant;
  onNews(news: News, line: Line): void;
}

/** One of a speaker's ways in. It sends the microphone by one transport, and never gives that up. */
export class Way extends Teammate {
  /** One for each link that is open. */
  readonly #bindings = new Set<() => void>();

  constructor(
    private readonly caster: Caster,
    readonly transport: Transport,
    role: "main" | "backup",
    events: Events,
  ) {
    super(caster, new Doors(caster.urls), role, events);
  }

  /** A link that its node has bound to another grant is about to be off the air. */
  override get status(): Status | undefined {
    const [status, grant] = [super.status, this.caster.grant()];
    const isMisbound = typeof grant === "number" && status?.boundTo && status.boundTo !== grant;
    return isMisbound ? { ...status, onAir: false } : status;
  }

  /** Whether a link of its own goes on sending, with no server to say whether that is heard. */
  get sendsUnseen(): boolean {
    return this.link?.isClosed === false && !this.status;
  }

  /** Its socket, while a server is in touch. */
  get line(): Line | undefined {
    return this.status && this.link?.line;
  }

  /** Call it when the caster's grant has changed. */
  rebind(): void {
    for (const check of this.#bindings) check();
  }

  protected override nextTransport(): Transport {
    return this.transport;
  }

  protected override async dial(link: Link, base: URL, token: string): Promise<void> {
    const { track, app } = this.caster;
    const grant = this.caster.grant();
    const query = new URLSearchParams({ app, ...(grant && { grant: String(grant) }), way: this.role });
    link.onNews = this.caster.onNews;
    // A WebSocket need not stop sending, since its audio cannot overtake the order.
    let sender: RTCRtpSender | undefined;
    const setSending = (sends: boolean) => sender?.replaceTrack(sends ? track : null).catch(() => link.close());
    const binding = keepBound(link, this.caster.grant, setSending);
    this.#bindings.add(binding);
    link.onClose(() => this.#bindings.delete(binding));
    if (this.transport === "webrtc") {
      const peer = peerConnection(link);
      sender = peer.addTransceiver(track, { direction: "sendonly" }).sender;
      return publish(link, peer, new URL(`whip?${query}`, base), token);
    }
    requireEncoder();
    const line = await link.openLine(new URL(`speak?${query}`, base), token);
    watchPulse(
      link,
      () => line.heardMs,
      () => [line],
    );
    await encodeMicrophone(link, track, (packet, captureMs, dbfs) => {
      const serverMs = line.clock.toServerMs(captureMs);
      // Undated, it would be numbered and then dropped, and the frames after it would wait for it.
      if (serverMs === 0) return;
      const message = new Uint8Array(8 + packet.byteLength);
      new DataView(message.buffer).setBigUint64(0, BigInt(Math.floor(1000 * serverMs)));
      message[0] = Math.max(1, Math.min(MAX_LEVEL, Math.round(dbfs) + MAX_LEVEL + 1));
      packet.copyTo(message.subarray(8));
      line.send(message);
    });
  }
}
