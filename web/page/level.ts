const FLOOR_DB = -60;

/** Measures how loud a stream is. */
export class LevelMeter {
  #context: AudioContext | undefined;
  #analyser: AnalyserNode | undefined;
  #source: MediaStreamAudioSourceNode | undefined;
  readonly #samples = new Float32Array(2048);

  watch(stream: MediaStream | undefined): void {
    this.#context ??= new AudioContext();
    this.#analyser ??= this.#context.createAnalyser();
    this.#source?.disconnect();
    this.#source = stream && this.#context.createMediaStreamSource(stream);
    this.#source?.connect(this.#analyser);
  }

  /** From 0, at -60 dB or less, to 1 at full scale. */
  level(): number {
    if (!this.#source) return 0;
    this.#analyser?.getFloatTimeDomainData(this.#samples);
    const power = this.#samples.reduce((sum, sample) => sum + sample * sample, 0) / this.#samples.length;
    return Math.min(1, Math.max(0, 1 - (10 * Math.log10(power)) / FLOOR_DB));
  }
}
