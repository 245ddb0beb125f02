import type { TestContext } from "node:test";
import { Listener, type ListenerOptions, type RoomMessage, type Transport } from "../../src/index.js";
import { offerWebRtc, Peer } from "./peer.js";
import { pass, simulateTime } from "./simulated-time.js";
import { Socket } from "./socket.js";

const STEP_MS = 10;
const FRAME_MS = 20;

/** From capture to a server, and from there to the listener. */
const UPSTREAM_MS = 40;
const DOWNSTREAM_MS = 20;

/** Until the cell misses a dead server. */
const ROLL_CALL_MS = 100;

const JITTER_BUFFER_MS = 80;
export const DEVICE_MS = 50;

/** Each server's clock is ahead of the listener's by so much. */
const CLOCKS_MS: Record<string, number> = { one: 7_000_000, two: 3000, three: 123_456 };

interface Sent {
  number: number;
  sentMs: number;
  captureMs: number | undefined;
}

/** A server's end of one socket. */
interface End {
  socket: Socket;
  server: string;
  route: string;
  plays: boolean;
  read: number;
  asked: string;
  statusAtMs: number;
  frameMs: number;
  sent: number;
  onTheWay: { atMs: number; data: string | ArrayBuffer }[];
}

/** A listener, and a cell whose speaker talks without a pause and sends messages, in simulated time. */
export class SimulatedRoom {
  readonly listener: Listener;
  readonly told: (RoomMessage & { atMs: number })[] = [];
  readonly states: string[] = [];
  missed = 0;
  jitterBufferMs = JITTER_BUFFER_MS;
  /** When the speaker's messages may no longer be handed over. */
  fencedMs = Infinity;
  readonly #messages: Sent[] = [];
  readonly #ends: End[] = [];
  readonly #diedMs = new Map<string, number>();
  /** When each frame is played, by its capture time. */
  readonly #playedMs = new Map<number, number>();

  constructor(
    private readonly t: TestContext,
    private readonly transport: Transport,
    options: Partial<ListenerOptions> = {},
  ) {
    simulateTime(t);
    t.mock.method(Math, "random", () => 0.999); // Every random wait is at its longest.
    Object.assign(globalThis, { WebSocket: Socket, ...audioClasses(this.#playedMs) });
    Socket.opened = [];
    offerWebRtc(t);
    const getSynchronizationSources = () => {
      let capturedMs = FRAME_MS * Math.floor((performance.now() - this.#webRtcLagMs(-Infinity)) / FRAME_MS);
      while (capturedMs + this.#webRtcLagMs(capturedMs) > performance.now()) capturedMs -= FRAME_MS;
      const timestamp = performance.timeOrigin + capturedMs + this.#webRtcLagMs(capturedMs);
      return [{ rtpTimestamp: rtpTimestamp(capturedMs) >>> 0, timestamp }];
    };
    Peer.receivers = [0, 1, 2].map(() => ({ track: {}, getSynchronizationSources }));
    this.listener = new Listener({
      url: Object.keys(CLOCKS_MS).map((server) => `http://${server}`),
      token: "t",
      transport,
      onState: (state) => this.states.push(state),
      onMessage: (message) => this.told.push({ ...message, atMs: performance.now() }),
      onMessagesMissed: (_, count) => {
        this.missed += count;
      },
      ...options,
    });
    t.after(() => this.listener.close());
  }

  /** The speaker sends a caption for the frame that is captured next. Returns that frame's capture time. */
  caption(): number {
    const captureMs = FRAME_MS * Math.ceil(performance.now() / FRAME_MS);
    this.#messages.push({ number: this.#messages.length + 1, sentMs: captureMs, captureMs });
    return captureMs;
  }

  /** When the sound of that moment reaches the ear, without a chosen delay. */
  heardMs(captureMs: number): number {
    const playedMs =
      this.transport === "webrtc" ? captureMs + this.#webRtcLagMs(captureMs) : this.#playedMs.get(captureMs);
    return (playedMs ?? Number.NaN) + DEVICE_MS;
  }

  /** Its sockets close, unless it only falls silent. */
  kill(server: string, closes: boolean): void {
    this.#diedMs.set(server, performance.now());
    for (const end of this.#ends) if (end.server === server && closes) end.socket.onclose?.();
  }

  end(reason: string): void {
    for (const { socket } of this.#ends) socket.tell({ type: "end", reason, retryMs: 0, elsewhere: null });
  }

  async run(ms: number): Promise<void> {
    for (let passedMs = 0; passedMs < ms; passedMs += STEP_MS) {
      await pass(this.t, STEP_MS);
      for (const socket of Socket.opened.slice(this.#ends.length)) this.#open(socket);
      for (const end of this.#ends) if (!end.socket.closed) this.#step(end);
    }
  }

  /** The jitter buffer runs dry in a failover, and plays what follows that much later. */
  #webRtcLagMs(captureMs: number): number {
    const followsDeath = captureMs + UPSTREAM_MS > (this.#diedMs.get("one") ?? Infinity);
    return UPSTREAM_MS + DOWNSTREAM_MS + this.jitterBufferMs + (followsDeath ? ROLL_CALL_MS : 0);
  }

  #open(socket: Socket): void {
    const { host: server, pathname } = new URL(socket.url);
    const route = pathname.replace("/v1/", "");
    const nowMs = performance.now();
    const plays = route === "listen" || route === "play";
    const frameMs = FRAME_MS * Math.floor(nowMs / FRAME_MS);
    const end = { socket, server, route, plays, read: 0, asked: "", statusAtMs: 0, frameMs, sent: 0, onTheWay: [] };
    this.#ends.push(end);
    if (this.#diedMs.has(server)) socket.onclose?.();
    else socket.onopen?.();
    if (route === "listen") this.#send(end, { type: "standby", url: "http://two", ticket: "ticket" });
  }

  #step(end: End): void {
    const nowMs = performance.now();
    if (this.#diedMs.has(end.server)) return;
    for (const text of end.socket.said.slice(end.read)) {
      if (/^[\d.]+$/.test(text)) end.asked = `${text} ${nowMs}`;
      if (text === "!take") end.statusAtMs = 0;
      if (text.startsWith("!resend")) this.#sendManifest(end);
    }
    end.read = end.socket.said.length;
    if (end.asked && nowMs >= end.statusAtMs) this.#sendStatus(end);
    end.plays ||= nowMs >= (this.#diedMs.get("one") ?? Infinity) + ROLL_CALL_MS;
    for (end.frameMs = Math.max(end.frameMs, FRAME_MS * Math.ceil((nowMs - 300) / FRAME_MS)); end.plays; ) {
      if (end.frameMs + UPSTREAM_MS > nowMs) break;
      if (this.transport === "websocket") this.#send(end, frame(end.frameMs, CLOCKS_MS[end.server] ?? 0));
      end.frameMs += FRAME_MS;
    }
    for (const message of end.plays ? this.#arrived().slice(end.sent) : []) {
      const aheadMs = CLOCKS_MS[end.server] ?? 0;
      const times = { sentMs: message.sentMs + aheadMs, captureMs: message.captureMs && message.captureMs + aheadMs };
      this.#send(end, { type: "message", sender: "1.1", number: ++end.sent, topic: "caption", data: "", ...times });
      this.#sendManifest(end);
    }
    while ((end.onTheWay[0]?.atMs ?? Infinity) <= nowMs) end.socket.onmessage?.(end.onTheWay.shift() ?? { data: "" });
  }

  #arrived(): Sent[] {
    return this.#messages.filter(({ sentMs }) => sentMs + UPSTREAM_MS <= performance.now());
  }

  #sendManifest(end: End): void {
    const untilMs = Math.min(performance.now() - UPSTREAM_MS + 350, this.fencedMs) + (CLOCKS_MS[end.server] ?? 0);
    const fence = { participant: "ana", floorGrant: 1, untilMs };
    this.#send(end, { type: "manifest", sender: "1.1", first: 1, last: end.sent, retained: [], ...fence });
  }

  #sendStatus(end: End): void {
    const [nowMs, aheadMs] = [performance.now(), CLOCKS_MS[end.server] ?? 0];
    const [asked, heardMs] = end.asked.split(" ");
    const clock = { asked, heardMs: Number(heardMs) + aheadMs, sentMs: nowMs + aheadMs };
    const rtp = end.route === "play" && { rtpNow: rtpTimestamp(nowMs), standby: true, standbyUrl: "http://two" };
    this.#send(end, { type: "status", server: end.server, grant: 1, speakerState: "connected", ...clock, ...rtp });
    end.statusAtMs = nowMs + 1000;
  }

  #send(end: End, message: object): void {
    const data = message instanceof ArrayBuffer ? message : JSON.stringify(message);
    end.onTheWay.push({ atMs: performance.now() + DOWNSTREAM_MS, data });
  }
}

/** It wraps a few seconds into the test. */
function rtpTimestamp(captureMs: number): number {
  return (48 * (captureMs - 17_000)) | 0;
}

/** Its payload is its capture time, by which the decoder's output is known again. */
function frame(captureMs: number, aheadMs: number): ArrayBuffer {
  const message = new DataView(new ArrayBuffer(32));
  message.setBigUint64(0, 1n);
  message.setBigUint64(8, BigInt(captureMs / FRAME_MS));
  message.setBigInt64(16, BigInt(1000 * (captureMs + aheadMs)));
  message.setUint32(24, 1000 * FRAME_MS);
  message.setUint32(28, captureMs);
  return message.buffer;
}

/** A device that keeps perfect time, and notes when each frame starts. */
function audioClasses(playedMs: Map<number, number>) {
  let decodedMs = 0;
  class Node {
    readonly delayTime = {};
    readonly gain = { cancelScheduledValues() {}, setValueAtTime() {} };
    connect = (next: unknown) => next;
    disconnect(): void {}
    start = (atS: number) => playedMs.set(decodedMs, 1000 * atS);
  }
  class Context {
    readonly state = "running";
    readonly outputLatency = DEVICE_MS / 1000;
    createMediaStreamSource = () => new Node();
    createMediaStreamDestination = () => ({ stream: {}, context: this });
    createBuffer = () => ({ duration: FRAME_MS / 1000 });
    close(): void {}
    get currentTime(): number {
      return performance.now() / 1000;
    }
  }
  class Decoder {
    constructor(private readonly events: { output(audio: object): void }) {}
    configure(): void {}
    close(): void {}
    decode({ data }: { data: Uint8Array }): void {
      queueMicrotask(() => {
        decodedMs = new DataView(data.buffer, data.byteOffset).getUint32(0);
        this.events.output({ close() {} });
      });
    }
  }
  return {
    Audio: Node,
    MediaStream: Node,
    AudioBufferSourceNode: Node,
    DelayNode: Node,
    GainNode: Node,
    AudioContext: Context,
    AudioDecoder: Decoder,
    EncodedAudioChunk: Object,
  };
}
