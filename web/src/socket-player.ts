import type { Frame } from "./gate.js";
import { Playhead } from "./playhead.js";
import { SocketReader } from "./quality.js";
import { RelayError } from "./relay-error.js";

const SAMPLE_RATE = 48_000;
const CHANNELS = 2;

/** 40 dB below full scale. */
const QUIET = 0.01;

/** Decodes and plays the frames of a WebSocket, which has no jitter buffer of its own. */
export class SocketPlayer {
  readonly reader = new SocketReader();
  readonly #context: AudioContext;
  readonly #output: MediaStreamAudioDestinationNode;
  readonly #playhead = new Playhead();
  #decoder: AudioDecoder;
  #decoding: { frame: Frame; ageMs: () => number }[] = [];
  #latencyMs: number | undefined;

  constructor() {
    if (typeof AudioDecoder === "undefined") throw new RelayError("unsupported_browser");
    this.#context = new AudioContext({ sampleRate: SAMPLE_RATE });
    this.#output = this.#context.createMediaStreamDestination();
    this.#decoder = this.#newDecoder();
  }

  get stream(): MediaStream {
    return this.#output.stream;
  }

  /** `ageMs` is asked again once the frame is decoded. */
  play(frame: Frame, ageMs: () => number): void {
    // A packet that is not Opus closes the decoder.
    if (this.#decoder.state === "closed") this.#decoder = this.#newDecoder();
    this.#decoding.push({ frame, ageMs });
    this.#decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: 0, data: frame.payload }));
  }

  /** See {@link Playhead.keepAll}. */
  keepAll(): void {
    this.#playhead.keepAll(this.#context.currentTime);
  }

  /** The latency of the last frame since this was last called. */
  takeLatencyMs(): number | undefined {
    const latencyMs = this.#latencyMs;
    this.#latencyMs = undefined;
    return latencyMs;
  }

  close(): void {
    if (this.#decoder.state !== "closed") this.#decoder.close();
    void this.#context.close();
  }

  #newDecoder(): AudioDecoder {
    this.#decoding = [];
    const decoder = new AudioDecoder({
      output: (audio) => {
        const decoded = this.#decoding.shift();
        if (decoded) this.#schedule(audio, decoded.frame, decoded.ageMs());
        audio.close();
      },
      error: () => {},
    });
    decoder.configure({ codec: "opus", sampleRate: SAMPLE_RATE, numberOfChannels: CHANNELS });
    return decoder;
  }

  #schedule(audio: AudioData, frame: Frame, ageMs: number): void {
    const nowS = this.#context.currentTime;
    if (this.#context.state !== "running") return;
    const buffer = this.#context.createBuffer(audio.numberOfChannels, audio.numberOfFrames, audio.sampleRate);
    let isPause = true;
    for (let planeIndex = 0; planeIndex < audio.numberOfChannels; planeIndex++) {
      const samples = buffer.getChannelData(planeIndex);
      audio.copyTo(samples, { planeIndex, format: "f32-planar" });
      isPause &&= samples.every((sample) => Math.abs(sample) < QUIET);
    }
    const startS = this.#playhead.place(nowS, ageMs, audio.numberOfFrames / audio.sampleRate, isPause);
    if (startS === undefined) return;

    const source = new AudioBufferSourceNode(this.#context, { buffer });
    source.connect(this.#output);
    source.start(Math.round(startS * SAMPLE_RATE) / SAMPLE_RATE);
    this.#latencyMs = ageMs + 1000 * (startS - nowS);
    this.reader.onPlayed(frame, 1000 * startS, this.#latencyMs);
  }
}
