import type { Clock } from "./gate.js";

/**
 * Runs in a worker, between SRTP and the browser's jitter buffer. It takes out the packets that carry a stage's voices,
 * which begin as no Opus packet can, and says so when the room's own stream begins. A packet of padding is neither.
 */
const SPLITTER = `onrtctransform = ({ transformer: { readable, writable, options: { port } } }) => {
  let hadVoices = true;
  const transform = (frame, out) => {
    if (frame.data.byteLength === 0) return out.enqueue(frame);
    const [first, second] = new Uint8Array(frame.data);
    const hasVoices = first === 0xff && second === 0;
    if (hasVoices) port.postMessage({ packet: frame.data, cameMs: performance.timeOrigin + performance.now() });
    else out.enqueue(frame);
    if (hadVoices && !hasVoices) port.postMessage({});
    hadVoices = hasVoices;
  };
  readable.pipeThrough(new TransformStream({ transform })).pipeTo(writable).catch(() => {});
};
postMessage("ready");`;

const HEADER_BYTES = 14;

/** A server's quickest packet is forgotten at this rate, which outruns any clock's drift. */
const FORGET_DIVISOR = 200;

let splitter: Promise<Worker | undefined> | undefined;

/** The page's one worker. Undefined in a browser that cannot take voices by WebRTC, or whose policy forbids the script. */
export function openSplitter(): Promise<Worker | undefined> {
  splitter ??= new Promise<Worker | undefined>((resolve) => {
    if (typeof RTCRtpScriptTransform === "undefined" || typeof AudioDecoder === "undefined") return resolve(undefined);
    const worker = new Worker(`data:text/javascript,${encodeURIComponent(SPLITTER)}`);
    worker.onmessage = () => resolve(worker);
    worker.onerror = () => resolve(undefined);
  }).catch(() => undefined);
  return splitter;
}

export interface RtpTracksEvents {
  /** A frame of one voice, as a WebSocket would bring it. */
  onVoice(message: ArrayBuffer, clock: Clock): void;
  /** The receiver has the room's own stream again. */
  onStream(): void;
}

/** Takes a stage's voices out of a WebRTC link's one RTP stream, so they have its encryption, repair and standby. */
export class RtpTracks {
  /** How many packets of voices have come. */
  packets = 0;
  /** For the link's server and its standby: the least by which our clock has been ahead of a packet's stamp, and when. */
  readonly #quickest = new Map<number, { transitMs: number; atMs: number }>();

  constructor(
    private readonly roundTripMs: () => number,
    private readonly events: RtpTracksEvents,
  ) {}

  /** Returns what stops it. */
  attach(worker: Worker, receiver: RTCRtpReceiver): () => void {
    const { port1, port2 } = new MessageChannel();
    receiver.transform = new RTCRtpScriptTransform(worker, { port: port2 }, [port2]);
    port1.onmessage = ({ data: { packet, cameMs } }: MessageEvent<{ packet?: ArrayBuffer; cameMs: number }>) =>
      packet ? this.onPacket(packet, cameMs - performance.timeOrigin) : this.events.onStream();
    return () => port1.close();
  }

  /** A frame's age is what it had at the server, half a round trip, and whatever its packet took beyond the quickest. */
  onPacket(packet: ArrayBuffer, cameMs: number): void {
    if (packet.byteLength < HEADER_BYTES) return;
    this.packets++;
    const view = new DataView(packet);
    const server = view.getUint32(2);
    const known = this.#quickest.get(server);
    const transitMs = Math.min(
      cameMs - Number(view.getBigInt64(6)) / 1000,
      known ? known.transitMs + (cameMs - known.atMs) / FORGET_DIVISOR : Infinity,
    );
    this.#quickest.set(server, { transitMs, atMs: cameMs });
    const aheadMs = transitMs - this.roundTripMs() / 2;
    const clock = { ageMs: (captureMs: number) => performance.now() - aheadMs - captureMs };
    for (let at = HEADER_BYTES; at + 2 <= packet.byteLength; at += 2 + view.getUint16(at)) {
      this.events.onVoice(packet.slice(at + 2, at + 2 + view.getUint16(at)), clock);
    }
  }
}
