const MAX_DELAY_MS = 60_000;

/** What an audio graph adds to the sound that passes through it, from one stream to another. */
const GRAPH_MS = 20;

const STARTED_S = 0.05;

/**
 * A listener's element, and the delay before it. The delay takes sound that has passed every check, whichever transport
 * brought it, and holds the events that go with that sound just as long.
 */
export class Output {
  readonly audio = Object.assign(new Audio(), { autoplay: true });
  #source: MediaStream | undefined;
  #delayMs = 0;
  /** Only while there is a delay, since it takes 23 MB. */
  #sound: DelayedSound | undefined;
  /** An element does not say how long its device takes, and a context does. */
  #device: AudioContext | undefined;
  #events: { atMs: number; atS: number; tell(): void }[] = [];
  #timer: ReturnType<typeof setTimeout> | undefined;

  /** `onStream` is given what is heard. */
  constructor(private readonly onStream: (stream: MediaStream) => void) {}

  /** What goes into the delay. */
  get source(): MediaStream | undefined {
    return this.#source;
  }

  get delayMs(): number {
    return this.#delayMs;
  }

  /** A longer delay is a silence, and a shorter one skips sound, but no event. */
  set delayMs(ms: number) {
    this.#delayMs = checkedDelay(ms);
    if (ms === 0) this.#closeSound();
    this.#sound?.setDelay(ms);
    if (this.#source && !this.#sound) this.play(this.#source);
    // The application's callbacks must not run inside its own call.
    this.#wakeIn(0);
  }

  play(source: MediaStream | undefined): void {
    this.#source = source;
    if (source && this.#delayMs > 0) this.#sound ??= new DelayedSound(this.#delayMs);
    this.#sound?.take(source);
    const heard = this.#sound?.stream ?? source;
    // To set it again would restart the element.
    if (this.audio.srcObject !== heard) this.audio.srcObject = heard ?? null;
    if (heard) this.onStream(heard);
  }

  /** It takes a moment until the device's latency is known. */
  measureDevice(): void {
    this.#device ??= new AudioContext();
  }

  /** From the element to the ear, as far as the browser knows. */
  get deviceMs(): number {
    return 1000 * ((this.#device?.baseLatency ?? 0) + (this.#device?.outputLatency ?? 0));
  }

  /** Tells of something that belongs to the sound which goes into the delay now, when that sound comes out. */
  after(tell: () => void): void {
    this.#events.push({ atMs: performance.now(), atS: this.#sound?.nowS ?? Number.NaN, tell });
    if (this.#events.length === 1) this.#release();
  }

  /** Drops all that waits. The delay stays as it was chosen. */
  clear(): void {
    this.#events = [];
    clearTimeout(this.#timer);
    this.#closeSound();
    void this.#device?.close();
    this.#device = undefined;
    this.play(undefined);
  }

  #closeSound(): void {
    this.#sound?.close();
    this.#sound = undefined;
  }

  #release(): void {
    for (let first = this.#events[0]; first; first = this.#events[0]) {
      // The sound waits by the device's clock, which drifts, and loses time when the machine is busy.
      const soundWaitedMs = 1000 * ((this.#sound?.nowS ?? Number.NaN) - first.atS) - GRAPH_MS;
      const leftMs = this.#delayMs - (Number.isNaN(soundWaitedMs) ? performance.now() - first.atMs : soundWaitedMs);
      if (leftMs > 0) {
        this.#wakeIn(leftMs);
        return;
      }
      this.#events.shift();
      first.tell();
    }
  }

  #wakeIn(ms: number): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#release(), Math.ceil(ms));
  }
}

export function checkedDelay(ms: number): number {
  if (!(typeof ms === "number" && ms >= 0 && ms <= MAX_DELAY_MS))
    throw new RangeError(`a delay is from 0 to ${MAX_DELAY_MS} ms, not ${ms}`);
  return ms;
}

class DelayedSound {
  readonly #context = new AudioContext({ sampleRate: 48_000 });
  /** A change in the number of channels would empty it. */
  readonly #delay = new DelayNode(this.#context, {
    maxDelayTime: MAX_DELAY_MS / 1000,
    channelCount: 2,
    channelCountMode: "explicit",
  });
  readonly #gain = new GainNode(this.#context);
  readonly #output = this.#context.createMediaStreamDestination();
  /** A jitter buffer runs only while an element plays it. */
  readonly #unheard = Object.assign(new Audio(), { autoplay: true, muted: true });
  #input: AudioNode | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #delayS: number;
  /** What went in until then has been played or skipped. */
  #passedS = -Infinity;

  constructor(delayMs: number) {
    this.#delay.delayTime.value = this.#delayS = delayMs / 1000;
    this.#delay.connect(this.#gain).connect(this.#output);
  }

  get stream(): MediaStream {
    return this.#output.stream;
  }

  /** Undefined while the browser does not let it play. */
  get nowS(): number | undefined {
    return this.#context.state === "running" ? this.#context.currentTime : undefined;
  }

  take(source: MediaStream | undefined): void {
    if (this.#unheard.srcObject === source) return;
    this.#unheard.srcObject = source ?? null;
    this.#connect(source);
  }

  /** Sound that came before the graph runs would queue at its input, and make all the rest later. */
  #connect(source: MediaStream | undefined): void {
    clearTimeout(this.#timer);
    this.#input?.disconnect();
    if (source && this.#context.currentTime < STARTED_S) {
      this.#timer = setTimeout(() => this.#connect(source), 10);
    } else {
      this.#input = source && this.#context.createMediaStreamSource(source);
      this.#input?.connect(this.#delay);
    }
  }

  /** It is silent for as long as it would repeat itself. */
  setDelay(ms: number): void {
    const nowS = this.#context.currentTime;
    this.#passedS = Math.max(this.#passedS, nowS - this.#delayS);
    this.#delay.delayTime.value = this.#delayS = ms / 1000;
    const { gain } = this.#gain;
    gain.cancelScheduledValues(0);
    gain.setValueAtTime(0, nowS);
    gain.setValueAtTime(1, Math.max(nowS, this.#passedS + this.#delayS));
  }

  close(): void {
    this.take(undefined);
    void this.#context.close();
  }
}
