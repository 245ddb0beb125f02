/** One room's speakers and listeners, writing down what they send and get. */
import { randomBytes } from "node:crypto";
import { crc32 } from "node:zlib";
import { nowMs } from "../client/clock.js";
import { type Frame, LANE_B } from "../client/frame.js";
import { Listener, type ListenerOptions } from "../client/listener.js";
import { Speaker } from "../client/speaker.js";
import type { Api } from "./api.js";
import type { Cluster } from "./cluster.js";
import { oggReader } from "./ogg.js";
import type { Hearing, Record, Sent } from "./record.js";
import { Tape } from "./tape.js";

const FRAME_MS = 20;
const STALL_MS = 20;
const PAYLOAD_BYTES = 80;
/** Opus's first byte for one mono frame of 20 ms, so that `stagecast listen` takes the payloads for audio. */
const OPUS_TOC = 0xf8;

const checksum = (frame: Frame) => crc32(frame.payload, (frame.mediaUs + frame.durationUs) % 2 ** 32);

/** What a listener is given, if not today's URL and a fresh token. */
export type Access = Partial<Pick<ListenerOptions, "relay" | "token">>;

export class Show {
  readonly record: Record;
  readonly listeners = new Map<string, Listener>();
  private readonly tapes = new Map<Hearing, Tape>();
  private readonly speakers = new Map<string, Speaker>();
  private readonly sentByPayload = new Map<string, Sent>();
  private readonly ticker = setInterval(() => this.tick(), 4);
  private readonly firstKey: Buffer;
  private tickedMs = nowMs();
  private slot = 0;

  constructor(
    private readonly cluster: Cluster,
    api: Api,
    readonly room: string,
  ) {
    this.firstKey = cluster.relay.key;
    this.record = {
      room,
      judgesHandOffs: false,
      sent: [],
      listeners: [],
      calls: api.calls,
      faults: [],
      stalls: [],
      mishaps: [],
      named: [],
      rosters: [],
      knocks: [],
      findings: [],
    };
  }

  /** It talks without a pause whenever it can. A stubborn one talks on after it has lost the floor. */
  async addSpeaker(name: string, stubborn: boolean): Promise<void> {
    const token = await this.cluster.token(name, "speaker", this.room);
    this.speakers.set(name, new Speaker({ relay: this.cluster.relay, room: this.room, token, stubborn }));
  }

  async addListener(name: string, kind: Hearing["kind"], cell: string, access: Access = {}): Promise<Hearing> {
    const { relay = this.cluster.relay, token = await this.cluster.token(name, "listener", this.room) } = access;
    const hearing = this.hearing(name, kind);
    const tape = this.tape(hearing);
    const listener = new Listener({
      relay,
      room: this.room,
      participant: name,
      token,
      cell,
      clusterKeys: () => [this.firstKey, this.cluster.relay.key],
      onJoin: (receipt) =>
        hearing.joins.push({ atMs: nowMs(), cell: receipt.server.cell, generation: receipt.generation }),
      onFrame: (frame, verdict, atMs) => {
        const { grant, sequence, brokerEpoch } = frame;
        tape.add({
          atMs,
          grant,
          sequence,
          checksum: checksum(frame),
          lane: frame.flags & LANE_B,
          brokerEpoch,
          lifeUs: frame.lifeUs,
          verdict,
        });
      },
    });
    this.listeners.set(name, listener);
    return hearing;
  }

  removeListener(hearing: Hearing, politely: boolean): void {
    hearing.endMs = nowMs();
    this.listeners.get(hearing.name)?.close(politely);
    this.listeners.delete(hearing.name);
  }

  /** The product's own SDK. Its packets are known by their bytes; those of other lengths are headers and silence. */
  addSdkListener(name: string, cell: string): void {
    const hearing = this.hearing(name, "sdk");
    const tape = this.tape(hearing);
    const child = this.cluster.spawn(
      name,
      ["listen", "--room", this.room, "--sub", name, "--cell", cell, "--out", "-"],
      "pipe",
    );
    const onPacket = (packet: Buffer) => {
      if (packet.length !== PAYLOAD_BYTES || nowMs() > hearing.endMs) return;
      const { grant = 0, sequence = 0, checksum = 0 } = this.sentByPayload.get(packet.toString("latin1")) ?? {};
      tape.add({ atMs: nowMs(), grant, sequence, checksum, lane: 0, brokerEpoch: 0, verdict: "play" });
    };
    child.stdout?.on("data", oggReader(onPacket));
    child.on("exit", (status) => {
      if (!child.killed) this.record.mishaps.push(`${name} ended with status ${status}`);
    });
  }

  expect(what: string, got: unknown, documented: unknown): void {
    this.record.findings.push({ atMs: nowMs(), what, got, documented });
  }

  tape(hearing: Hearing): Tape {
    const tape = this.tapes.get(hearing) ?? new Tape();
    this.tapes.set(hearing, tape);
    return tape;
  }

  /** Only now does the record get its arrivals. */
  close(): void {
    clearInterval(this.ticker);
    for (const speaker of this.speakers.values()) speaker.close();
    for (const hearing of this.record.listeners) if (hearing.endMs > nowMs()) this.removeListener(hearing, true);
    for (const [hearing, tape] of this.tapes) hearing.arrivals = tape.arrivals();
  }

  private hearing(name: string, kind: Hearing["kind"]): Hearing {
    const hearing = { name, kind, startMs: nowMs(), endMs: Number.MAX_VALUE, joins: [], seats: [], arrivals: [] };
    this.record.listeners.push(hearing);
    return hearing;
  }

  private noteSeats(atMs: number): void {
    for (const { name, seats } of this.record.listeners) {
      const server = this.listeners.get(name)?.server ?? "";
      if (server !== (seats.at(-1)?.server ?? "")) seats.push({ atMs, server });
    }
  }

  private tick(): void {
    const now = nowMs();
    if (now - this.tickedMs > STALL_MS) this.record.stalls.push({ startMs: this.tickedMs, endMs: now });
    this.tickedMs = now;
    if (Math.floor(now / FRAME_MS) === this.slot) return;
    this.slot = Math.floor(now / FRAME_MS);
    this.noteSeats(now);
    for (const [name, speaker] of this.speakers) {
      const payload = randomBytes(PAYLOAD_BYTES).fill(OPUS_TOC, 0, 1);
      const frame = speaker.offer(payload, this.slot * FRAME_MS * 1000, FRAME_MS * 1000);
      if (!frame) continue;
      const sent = {
        speaker: name,
        atMs: frame.captureUs / 1000,
        grant: frame.grant,
        sequence: frame.sequence,
        checksum: checksum(frame),
      };
      this.record.sent.push(sent);
      this.sentByPayload.set(payload.toString("latin1"), sent);
    }
  }
}
