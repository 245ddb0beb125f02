import type { Frame } from "./gate.js";
import { Playhead } from "./playhead.js";
import { combined, type Reading } from "./quality.js";
import { useRecent } from "./recent.js";
import { RelayError } from "./relay-error.js";
import { Talkers } from "./talkers.js";
import { SAMPLE_RATE, TrackPlayer } from "./track-player.js";
import { VoicePlayhead } from "./voice-playhead.js";

/** As many as a stage holds. */
const MOST_VOICES = 12;

/** Three voices at full scale and the highest gain are 32 dB over this threshold, and come out 1.4 dB under full scale. */
const LIMITER = { threshold: -3, knee: 0, ratio: 20, attack: 0, release: 0.25 };

/** The Web Audio standard has a compressor turn everything up by 0.6 of what it takes from a sound at full scale. */
const LIMITER_MAKEUP_DB = -0.6 * LIMITER.threshold * (1 - 1 / LIMITER.ratio);

/** Plays frames that have no jitter buffer of their own: a room's stream, and the voices of its stage, which it mixes. */
export class SocketPlayer {
  readonly #context: AudioContext;
  readonly #output: MediaStreamAudioDestinationNode;
  readonly #room: TrackPlayer;
  /** By grant. The voice whose last frame came longest ago is first. */
  readonly #voices = new Map<bigint, TrackPlayer>();
  readonly #talkers: Talkers;
  #last: TrackPlayer | undefined;
  #limiter: AudioNode | undefined;
  #latencyMs: number | undefined;

  constructor(onTalking: (participants: string[]) => void = () => {}) {
    if (typeof AudioDecoder === "undefined") throw new RelayError("unsupported_browser");
    this.#context = new AudioContext({ sampleRate: SAMPLE_RATE });
    this.#output = this.#context.createMediaStreamDestination();
    this.#talkers = new Talkers(this.#context, onTalking);
    this.#room = new TrackPlayer(this.#output, new Playhead(), ({ latencyMs }) => {
      this.#latencyMs = latencyMs;
    });
  }

  get stream(): MediaStream {
    return this.#output.stream;
  }

  /** `ageMs` is asked again once the frame is decoded. */
  play(frame: Frame, ageMs: () => number): void {
    this.#last = frame.voice ? this.#trackOf(frame.grant) : this.#room;
    this.#last.play(frame, ageMs);
  }

  /** See {@link Playhead.keepAll}. */
  keepAll(): void {
    for (const { playhead } of this.#tracks()) playhead.keepAll(this.#context.currentTime);
  }

  /** How long after its capture a moment of this voice is played, or else of whichever came last. */
  lagMs(participant: string, captureMs: number): number | undefined {
    const voice = [...this.#voices.values()].findLast((track) => participant && track.participant === participant);
    return (voice ?? this.#last)?.lag.at(captureMs);
  }

  /** The latency of the last frame since this was last called. */
  takeLatencyMs(): number | undefined {
    const latencyMs = this.#latencyMs;
    this.#latencyMs = undefined;
    return latencyMs;
  }

  takeReading(): Reading {
    return combined(this.#tracks().map(({ reader }) => reader.take()));
  }

  close(): void {
    for (const track of this.#tracks()) track.close();
    this.#talkers.close();
    void this.#context.close();
  }

  #tracks(): TrackPlayer[] {
    return [this.#room, ...this.#voices.values()];
  }

  #trackOf(grant: bigint): TrackPlayer {
    const make = () =>
      new TrackPlayer(this.#openLimiter(), new VoicePlayhead(), (scheduled) => {
        this.#latencyMs = scheduled.latencyMs;
        this.#talkers.onScheduled(scheduled);
      });
    return useRecent(this.#voices, grant, MOST_VOICES, make, (unused) => unused.close());
  }

  /** It looks 6 ms ahead, so the room's own stream goes round it. */
  #openLimiter(): AudioNode {
    if (!this.#limiter) {
      this.#limiter = new DynamicsCompressorNode(this.#context, LIMITER);
      this.#limiter
        .connect(new GainNode(this.#context, { gain: 10 ** (-LIMITER_MAKEUP_DB / 20) }))
        .connect(this.#output);
    }
    return this.#limiter;
  }
}
