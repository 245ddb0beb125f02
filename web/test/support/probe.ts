/** Runs in the browser, on a page of another origin than the relay's, and is called by the tests. */
import {
  Listener,
  type ListenerEvents,
  type ListenerOptions,
  Monitor,
  type Options,
  Speaker,
  type SpeakerOptions,
} from "../../src/index.js";
import { PITCH_METER, skippedMs } from "./siren.js";
import { steady } from "./steady-microphone.js";
import { amplitudeOf, TONE_WINDOW } from "./tones.js";

const RECORDER = `registerProcessor("recorder", class extends AudioWorkletProcessor {
  filled = 0;
  constructor({ processorOptions }) { super(); this.window = new Float32Array(processorOptions.windowSamples); }
  process([[channel = new Float32Array(128)]]) {
    this.window.set(channel, this.filled);
    if ((this.filled += channel.length) === this.window.length) {
      this.port.postMessage(this.window);
      this.filled = 0;
    }
    return true;
  }
});`;

/** Posts whenever a loud sound begins after a tenth of a second without one. */
const ONSETS = `registerProcessor("onsets", class extends AudioWorkletProcessor {
  quiet = 0;
  process([[block = new Float32Array(128)]]) {
    for (const sample of block) {
      const isLoud = Math.abs(sample) > 0.15;
      if (isLoud && this.quiet > sampleRate / 10) this.port.postMessage(0);
      this.quiet = isLoud ? 0 : this.quiet + 1;
    }
    return true;
  }
});`;

/** When a listener was played each word and given each message, on one clock. */
export interface Transcript {
  wordsMs: number[];
  messages: { atMs: number; number: number; from?: string; text?: string; captureMs?: number }[];
  missed: number;
}

const TAP = `onrtctransform = ({ transformer }) => {
  const transform = (frame, out) => {
    // A loaded server puts several frames of 20 ms in a packet (RFC 6716, 3.2).
    const { rtpTimestamp, sequenceNumber, mimeType, receiveTime } = frame.getMetadata();
    const [toc, count] = new Uint8Array(frame.data);
    const frames = toc === undefined ? 0 : mimeType === "audio/opus" ? [1, 2, 2, count & 63][toc & 3] : 1;
    postMessage([rtpTimestamp / 48, frames, sequenceNumber, receiveTime]);
    out.enqueue(frame);
  };
  transformer.readable.pipeThrough(new TransformStream({ transform })).pipeTo(transformer.writable);
};`;

/** A server that is busy for a moment turns a newcomer away, as any may on a slow machine. */
const ASK_AGAIN_MS = 500;
const MOST_ASKS = 20;

export class Probe {
  listener: Listener | undefined;
  speaker: Speaker | undefined;
  monitor: Monitor | undefined;
  states: string[] = [];
  /** Who was talking, by each of the listener's statuses that showed a stage. */
  talkers: string[] = [];
  frames: { sequence: number; atMs: number }[] = [];
  /** Where each packet of audio that the stock player has accepted stands on the RTP clock. */
  packetsMs: number[] = [];
  /** The same for each frame in them. */
  framesMs: number[] = [];
  /** The RTP sequence number of each of those packets. */
  sequences: number[] = [];
  /** When each of them came. */
  arrivalsMs: number[] = [];
  decodedAtMs: number[] = [];
  tones: number[][] = [];
  /** As the listener last told it. */
  talking: string[] = [];
  transcript: Transcript = { wordsMs: [], messages: [], missed: 0 };
  listening: WebSocket | undefined;
  #peer: RTCPeerConnection | undefined;
  #stream: MediaStream | undefined;
  #onStream = () => {};
  #tone: GainNode | undefined;

  /** A WHEP player that knows nothing of Stagecast. Returns the URL of its session. One that insists follows no redirect. */
  async playStock(url: string, token: string, insists = false): Promise<string> {
    const peer = new RTCPeerConnection();
    this.#peer = peer;
    const { receiver } = peer.addTransceiver("audio", { direction: "recvonly" });
    const tap = new Worker(URL.createObjectURL(new Blob([TAP], { type: "text/javascript" })));
    tap.onmessage = ({ data: [atMs, frames, sequence, arrivalMs] }) => {
      if (frames === 0) return;
      this.sequences.push(sequence);
      this.arrivalsMs.push(arrivalMs);
      this.packetsMs.push(atMs);
      for (let i = 0; i < frames; i++) this.framesMs.push(atMs + 20 * i);
    };
    receiver.transform = new RTCRtpScriptTransform(tap);
    this.#stream = new MediaStream([receiver.track]);
    document.body.append(Object.assign(new Audio(), { autoplay: true, srcObject: this.#stream }));
    peer.onconnectionstatechange = () => this.states.push(peer.connectionState);
    await peer.setLocalDescription();
    const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/sdp" };
    const redirect = insists ? "manual" : "follow";
    const offer = () =>
      fetch(`${url}/v1/whep`, { method: "POST", headers, body: peer.localDescription?.sdp, redirect });
    let response = await offer();
    for (let asks = 1; asks < MOST_ASKS && (await isTurnedAway(response)); asks++) {
      await new Promise((resolve) => setTimeout(resolve, ASK_AGAIN_MS));
      response = await offer();
    }
    await peer.setRemoteDescription({ type: "answer", sdp: await response.text() });
    return new URL(response.headers.get("Location") ?? "", response.url).href;
  }

  async stockStats(): Promise<{ concealedMs: number; bufferMs: number }> {
    const reports = [...((await this.#peer?.getStats())?.values() ?? [])];
    const audio = reports.find((report) => report.type === "inbound-rtp") ?? {};
    const bufferMs = (1000 * audio.jitterBufferDelay) / audio.jitterBufferEmittedCount;
    return { concealedMs: audio.concealedSamples / 48, bufferMs };
  }

  listen(options: ListenerOptions): void {
    this.listener = new Listener({ ...options, ...this.#events() });
  }

  /** Listens, and fills the transcript. */
  async transcribe(options: ListenerOptions): Promise<void> {
    const context = new AudioContext({ sampleRate: 48_000 });
    await context.audioWorklet.addModule(`data:text/javascript,${encodeURIComponent(ONSETS)}`);
    const onsets = new AudioWorkletNode(context, "onsets");
    const transcript: Transcript = { wordsMs: [], messages: [], missed: 0 };
    this.transcript = transcript;
    onsets.port.onmessage = () => transcript.wordsMs.push(performance.now());
    onsets.connect(context.destination);
    let source: AudioNode | undefined;
    this.#onStream = () => {
      source?.disconnect();
      source = this.#stream && context.createMediaStreamSource(this.#stream);
      source?.connect(onsets);
    };
    this.listen({
      ...options,
      onMessage: ({ number, sender, text, captureMs }) =>
        transcript.messages.push({ atMs: performance.now(), number, from: sender.participant, text, captureMs }),
      onMessagesMissed: (_, count) => {
        transcript.missed += count;
      },
    });
  }

  changeRoom(token: string): void {
    this.listener?.changeRoom(token, this.#events());
  }

  #events(): ListenerEvents {
    return {
      onState: (state, cause) => this.states.push(state === "ended" ? `ended: ${cause?.reason}` : state),
      onStatus: ({ stage }) => {
        if (stage) this.talkers.push(stage.flatMap((voice) => (voice.talking ? voice.participant : [])).join());
      },
      onTalking: (participants) => {
        this.talking = participants;
      },
      onStream: (stream) => {
        this.#stream = stream;
        this.#onStream();
      },
    };
  }

  /** Listens with callbacks that all throw, once they have noted what they were told of the speaker and the state. */
  listenClumsily(options: Options): void {
    const stumble = (told?: string) => {
      if (told && this.states.at(-1) !== told) this.states.push(told);
      throw new Error("thrown by the test");
    };
    this.listener = new Listener({
      ...options,
      onState: (state) => stumble(state),
      onStatus: (status) => stumble(`speaker ${status.speakerState}`),
      onStream: () => stumble(),
    });
  }

  async speak(options: SpeakerOptions): Promise<void> {
    const raw = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
    const microphone = await navigator.mediaDevices.getUserMedia({ audio: raw });
    // A WebSocket dates each frame, but RTP only counts samples.
    this.speaker = new Speaker(options.transport === "webrtc" ? steady(microphone) : microphone, options);
  }

  /** Speaks a tone that is silent until {@link setTone}, through a stream that stands for a microphone. */
  speakTone(hz: number, options: SpeakerOptions): void {
    const context = new AudioContext({ sampleRate: 48_000 });
    const oscillator = new OscillatorNode(context, { frequency: hz });
    const microphone = new MediaStreamAudioDestinationNode(context, { channelCount: 1 });
    this.#tone = new GainNode(context, { gain: 0 });
    oscillator.connect(this.#tone).connect(microphone);
    oscillator.start();
    this.speaker = new Speaker(microphone.stream, options);
  }

  setTone(amplitude: number): void {
    this.#tone?.gain.setTargetAtTime(amplitude, 0, 0.005);
  }

  /** From now on, notes the amplitude of each of these tones in each window that is played, and then the highest sample. */
  async watchTones(hzs: number[]): Promise<void> {
    const context = new AudioContext({ sampleRate: 48_000 });
    await context.audioWorklet.addModule(`data:text/javascript,${encodeURIComponent(RECORDER)}`);
    const recorder = new AudioWorkletNode(context, "recorder", { processorOptions: { windowSamples: TONE_WINDOW } });
    recorder.port.onmessage = ({ data }: MessageEvent<Float32Array>) =>
      this.tones.push([...hzs.map((hz) => amplitudeOf(hz, data)), Math.max(...data.map(Math.abs))]);
    let source: AudioNode | undefined;
    this.#onStream = () => {
      source?.disconnect();
      source = this.#stream && context.createMediaStreamSource(this.#stream);
      source?.connect(recorder);
    };
    this.#onStream();
    recorder.connect(context.destination);
  }

  hearOthers(options: Options): void {
    this.monitor = new Monitor({ ...options, onState: this.#events().onState });
  }

  /** Notes when each frame is handed to a decoder, which is when a WebSocket listener has let it through. */
  watchDecoders(): void {
    const decode = AudioDecoder.prototype.decode;
    const { decodedAtMs } = this;
    AudioDecoder.prototype.decode = function (chunk) {
      decodedAtMs.push(performance.now());
      decode.call(this, chunk);
    };
  }

  /** Keeps the socket to the listener's server in `listening`. */
  trapSocket(): void {
    const send = WebSocket.prototype.send;
    const note = (socket: WebSocket) => {
      if (new URL(socket.url).pathname.endsWith("/listen")) this.listening = socket;
    };
    WebSocket.prototype.send = function (data) {
      note(this);
      send.call(this, data);
    };
  }

  /**
   * Sets the wall clock forward just after a status, when the next is furthest off. Returns how many frames the server
   * sent before it answered again.
   */
  stepClock(): Promise<number> {
    return new Promise((resolve) => {
      let frames: number | undefined;
      this.listening?.addEventListener("message", ({ data }) => {
        if (typeof data !== "string") {
          if (frames !== undefined) frames++;
        } else if (JSON.parse(data).type !== "status") {
          return;
        } else if (frames === undefined) {
          frames = 0;
          const now = Date.now;
          Date.now = () => now() + 100;
        } else {
          resolve(frames);
        }
      });
    });
  }

  /** Sets the wall clock forward after every tenth frame that the speaker sends, and returns their capture times. */
  datesAfterClockStep(frames: number): Promise<number[]> {
    const { send } = WebSocket.prototype;
    const now = Date.now;
    const datesUs: number[] = [];
    Date.now = () => now() + 100 * Math.floor(datesUs.length / 10);
    return new Promise((resolve) => {
      WebSocket.prototype.send = function (data) {
        send.call(this, data);
        if (!(data instanceof Uint8Array)) return;
        if (datesUs.push(Number(new DataView(data.buffer).getBigUint64(0))) === frames) resolve([...datesUs]);
      };
    });
  }

  /** Notes every frame that a bare WebSocket brings. */
  countFrames(url: string, token: string): void {
    const socket = new WebSocket(`${url.replace("http", "ws")}/v1/listen`);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => [token, "0"].map((text) => socket.send(text));
    socket.onmessage = ({ data }) => {
      if (typeof data === "string") {
        if (JSON.parse(data).reason === "overloaded") setTimeout(() => this.countFrames(url, token), ASK_AGAIN_MS);
        else socket.send("0");
        return;
      }
      const field = (at: number) => Number(new DataView(data).getBigUint64(at));
      this.frames.push({ sequence: field(8), atMs: performance.now() });
    };
  }

  /** Has the listener move while it plays a siren. See {@link skippedMs}. */
  async skipInMoveMs(): Promise<number> {
    const context = new AudioContext({ sampleRate: 48_000 });
    await context.audioWorklet.addModule(`data:text/javascript,${encodeURIComponent(PITCH_METER)}`);
    const runs: number[][] = [];
    await new Promise<void>((resolve) => {
      this.#onStream = () => {
        const meter = new AudioWorkletNode(context, "pitch");
        const pitches: number[] = [];
        const isFirst = runs.push(pitches) === 1;
        meter.port.onmessage = ({ data }) => {
          if (pitches.push(data) !== 100) return;
          if (isFirst) Reflect.get(this.listener ?? {}, "link").move();
          else resolve();
        };
        if (this.#stream) context.createMediaStreamSource(this.#stream).connect(meter).connect(context.destination);
      };
      this.#onStream();
    });
    this.#onStream = () => {};
    await context.close();
    return skippedMs(runs[0] ?? [], runs[1] ?? []);
  }

  /** The loudness of what is being played, window by window: on the left, or for side 1 on the right. */
  async record(windows: number, windowSamples: number, side = 0): Promise<number[]> {
    const sound = await this.sound(windows, windowSamples, side);
    return sound.map((window) => Math.sqrt(window.reduce((power, sample) => power + sample * sample, 0)));
  }

  /** The samples of those windows. */
  async sound(windows: number, windowSamples: number, side = 0): Promise<Float32Array[]> {
    const context = new AudioContext({ sampleRate: 48_000 });
    await context.audioWorklet.addModule(`data:text/javascript,${encodeURIComponent(RECORDER)}`);
    const recorder = new AudioWorkletNode(context, "recorder", { processorOptions: { windowSamples } });
    const speakers = new GainNode(context, { channelCount: 2, channelCountMode: "explicit" });
    let source: AudioNode | undefined;
    this.#onStream = () => {
      source?.disconnect();
      source = this.#stream && context.createMediaStreamSource(this.#stream);
      source?.connect(speakers);
    };
    this.#onStream();
    speakers.connect(context.createChannelSplitter(2)).connect(recorder, side);
    recorder.connect(context.destination);
    const sound: Float32Array[] = [];
    await new Promise<void>((resolve) => {
      recorder.port.onmessage = ({ data }) => sound.push(data) >= windows && resolve();
    });
    this.#onStream = () => {};
    await context.close();
    return sound.slice(0, windows);
  }
}

async function isTurnedAway(response: Response): Promise<boolean> {
  return response.type === "opaqueredirect" || (await response.clone().text()).startsWith("overloaded");
}

declare global {
  var probe: Probe;
}

globalThis.probe = new Probe();
