import type { Frame } from "./gate.js";
import { Lag } from "./lag.js";
import type { Playhead } from "./playhead.js";
import { SocketReader } from "./quality.js";
import { VoicePlayhead } from "./voice-playhead.js";

export const SAMPLE_RATE = 48_000;
const CHANNELS = 2;

/** 40 dB below full scale. */
const QUIET = 0.01;

/** From the start of the frame before a hole to that of the frame behind it: two lost frames, and some jitter. */
const LONGEST_CONCEALED_MS = 70;

/** Of an Opus packet's first byte. */
const FRAME_COUNT_BITS = 3;

/** A frame that has been given its time, which is on the audio device's clock. */
export interface Scheduled {
  /** Empty unless it is of a voice whose name is known. */
  participant: string;
  startS: number;
  endS: number;
  latencyMs: number;
  /** The mean of its samples' squares, after its gain. */
  power: number;
}

/** Decodes and plays one stream of frames: a room's, or that of one voice of its stage. */
export class TrackPlayer {
  readonly reader = new SocketReader();
  readonly lag = new Lag();
  #decoder: AudioDecoder;
  #decoding: { frame: Frame; ageMs: () => number; isLost: boolean }[] = [];
  #last: Frame | undefined;
  /** The capture time of the frame that was decoded last. */
  #scheduledMs = -Infinity;

  constructor(
    private readonly output: AudioNode,
    readonly playhead: Playhead,
    private readonly onScheduled: (frame: Scheduled) => void,
  ) {
    this.#decoder = this.#newDecoder();
  }

  /** Whose voice it plays, if it is one of a stage's. */
  get participant(): string | undefined {
    return this.#last?.voice?.participant;
  }

  /** `ageMs` is asked again once the frame is decoded. */
  play(frame: Frame, ageMs: () => number): void {
    // A packet that is not Opus closes the decoder.
    if (this.#decoder.state === "closed") this.#decoder = this.#newDecoder();
    // Opus makes sound up for a packet that is only the first byte of the one before.
    const standIn = Uint8Array.of((this.#last?.payload[0] ?? 0) & ~FRAME_COUNT_BITS);
    for (let lost = this.#lostBefore(frame); lost > 0; lost--) this.#decode(standIn, frame, ageMs, true);
    this.#last = frame;
    this.#decode(frame.payload, frame, ageMs, false);
  }

  close(): void {
    if (this.#decoder.state !== "closed") this.#decoder.close();
  }

  /** Voices may come by UDP. After a longer hole the queue has run dry, and sound that is made up would only add delay. */
  #lostBefore({ voice, sequence, captureMs, durationUs }: Frame): number {
    if (!voice || !this.#last) return 0;
    const lost = Number(sequence - this.#last.sequence) - 1;
    return captureMs - this.#last.captureMs < LONGEST_CONCEALED_MS && (lost * durationUs) / 1000 < LONGEST_CONCEALED_MS
      ? lost
      : 0;
  }

  #decode(data: Uint8Array, frame: Frame, ageMs: () => number, isLost: boolean): void {
    this.#decoding.push({ frame, ageMs, isLost });
    this.#decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: 0, data }));
  }

  #newDecoder(): AudioDecoder {
    this.#decoding = [];
    const decoder = new AudioDecoder({
      output: (audio) => {
        const decoded = this.#decoding.shift();
        if (decoded) this.#schedule(audio, decoded.frame, decoded.ageMs(), decoded.isLost);
        audio.close();
      },
      error: () => {},
    });
    decoder.configure({ codec: "opus", sampleRate: SAMPLE_RATE, numberOfChannels: CHANNELS });
    return decoder;
  }

  #schedule(audio: AudioData, frame: Frame, ageMs: number, isLost: boolean): void {
    const { context } = this.output;
    const nowS = context.currentTime;
    if (context.state !== "running") return;
    const buffer = context.createBuffer(audio.numberOfChannels, audio.numberOfFrames, audio.sampleRate);
    const gain = 10 ** ((frame.voice?.gainDb ?? 0) / 20);
    let isPause = true;
    let squares = 0;
    for (let planeIndex = 0; planeIndex < audio.numberOfChannels; planeIndex++) {
      const samples = buffer.getChannelData(planeIndex);
      audio.copyTo(samples, { planeIndex, format: "f32-planar" });
      samples.forEach((sample, at) => {
        samples[at] = gain * sample;
        squares += (gain * sample) ** 2;
        isPause &&= Math.abs(gain * sample) < QUIET;
      });
    }
    const followsSilence = frame.captureMs - this.#scheduledMs > LONGEST_CONCEALED_MS;
    this.#scheduledMs = frame.captureMs;
    if (followsSilence && this.playhead instanceof VoicePlayhead) this.playhead.onSilence();
    const startS = this.playhead.place(nowS, ageMs, buffer.duration, isPause);
    if (startS === undefined) return;
    // The listener's own voice is decoded only to tell whether it is talking.
    if (!frame.voice?.mayBeOwn) {
      const source = new AudioBufferSourceNode(context, { buffer });
      source.connect(this.output);
      source.start(Math.round(startS * SAMPLE_RATE) / SAMPLE_RATE);
    }
    const latencyMs = ageMs + 1000 * (startS - nowS);
    if (!isLost) {
      this.reader.onPlayed(frame, 1000 * startS, latencyMs);
      this.lag.onScheduled(1000 * (startS - nowS), 1000 * buffer.duration, latencyMs);
    }
    const power = squares / (buffer.length * buffer.numberOfChannels);
    this.onScheduled({
      participant: frame.voice?.participant ?? "",
      startS,
      endS: startS + buffer.duration,
      latencyMs,
      power,
    });
  }
}
