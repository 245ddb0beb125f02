/** Sound is compared in windows of 16 ms, which are six blocks of a browser's audio thread. */
export const WINDOW_SAMPLES = 768;

/** Each four samples are summed into one, to save time. */
const SUMMED = 4;
const WINDOW = WINDOW_SAMPLES / SUMMED;

/** Each spectrum spans two windows, which tells the harmonics of a low voice apart. */
const SPAN = 2 * WINDOW;

/** The bins from 94 Hz to 4 kHz, each as a Hann window times a cosine and a sine. */
const BINS = Array.from({ length: 125 }, (_, i) =>
  [Math.cos, Math.sin].map((wave) =>
    Float32Array.from(
      { length: SPAN },
      (_, at) => Math.sin((Math.PI * at) / SPAN) ** 2 * wave((2 * Math.PI * (i + 3) * at) / SPAN),
    ),
  ),
);

/** A spectrum of less than this power is a pause. The mean power is 1. */
const PAUSE = 0.04;

/** A recording with more pauses than this is not judged, since silence is like the pauses of any speech. */
const MOST_PAUSES = 0.4;

/** Over a whole recording. On a machine that loses 28% of its time a player keeps 0.9 to 1.3, and a fake microphone may slow down. */
const SLOWEST_PACE = 0.6;
const FASTEST_PACE = 1.4;

export type Spectrogram = Float32Array[];

/** Takes sound at 48 kHz. Each spectrum is centred, and all are scaled to a mean power of 1. */
export function spectrogram(sound: Float32Array): Spectrogram {
  const samples = new Float32Array(Math.floor(sound.length / SUMMED));
  for (let i = 0; i < SUMMED * samples.length; i++) {
    const at = Math.floor(i / SUMMED);
    samples[at] = (samples[at] ?? 0) + (sound[i] ?? 0);
  }
  const spectra: Spectrogram = [];
  for (let at = 0; at + SPAN <= samples.length; at += WINDOW) {
    const span = samples.subarray(at, at + SPAN);
    // The root keeps the strongest harmonic from deciding alone.
    const levels = Float32Array.from(BINS, (waves) => Math.sqrt(Math.hypot(...waves.map((wave) => dot(wave, span)))));
    const mean = levels.reduce((sum, level) => sum + level) / levels.length;
    spectra.push(levels.map((level) => level - mean));
  }
  const scale = Math.sqrt(spectra.reduce((sum, spectrum) => sum + dot(spectrum, spectrum), 0) / spectra.length) || 1;
  return spectra.map((spectrum) => spectrum.map((level) => level / scale));
}

/** A way to lay a recording along an original: how far apart they then are, and how many of its spectra it has passed. */
interface Alignment {
  distance: number;
  steps: number;
}

const NO_ALIGNMENT: Alignment = { distance: Infinity, steps: 0 };

/**
 * How like a recording is to the best stretch of an original that is played in a loop, up to 1. The two are aligned by
 * dynamic time warping, at between half and three times the pace, because a player on a busy machine stretches and
 * shortens what it plays. It is 0 if the pace of the whole is wrong.
 */
export function likeness(heard: Spectrogram, original: Spectrogram): number {
  if (heard.filter((spectrum) => dot(spectrum, spectrum) < PAUSE).length > MOST_PAUSES * heard.length) return 0;
  const powers = original.map((spectrum) => dot(spectrum, spectrum));
  // The best alignment that ends at each spectrum of the original, having just moved or stayed there.
  let moved = powers.map((): Alignment => ({ distance: 0, steps: 0 }));
  let stayed = moved;
  for (const spectrum of heard) {
    const power = dot(spectrum, spectrum);
    const distances = original.map((own, i) => power + (powers[i] ?? 0) - 2 * dot(spectrum, own));
    const best = moved.map((alignment, i) => closer(alignment, stayed[i] ?? NO_ALIGNMENT));
    stayed = distances.map((distance, i) => extend(moved[i], distance, 0));
    moved = distances.map((distance, i) =>
      [1, 2, 3].map((steps) => extend(best.at(i - steps), distance, steps)).reduce(closer),
    );
  }
  const { distance, steps } = [...moved, ...stayed].reduce(closer);
  const pace = steps / heard.length;
  return pace < SLOWEST_PACE || pace > FASTEST_PACE ? 0 : 1 - distance / (2 * heard.length);
}

function extend(alignment: Alignment | undefined, distance: number, steps: number): Alignment {
  return alignment ? { distance: alignment.distance + distance, steps: alignment.steps + steps } : NO_ALIGNMENT;
}

function closer(one: Alignment, other: Alignment): Alignment {
  return other.distance < one.distance ? other : one;
}

function dot(xs: Float32Array, ys: Float32Array): number {
  let sum = 0;
  for (let i = 0; i < xs.length; i++) sum += (xs[i] ?? 0) * (ys[i] ?? 0);
  return sum;
}
