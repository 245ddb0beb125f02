/** A tone that tells the time: it rises steadily, and starts over. */
const PERIOD_S = 2;
const LOWEST_HZ = 1000;
const RISE_HZ_PER_S = 1000;

/** For ffmpeg's `aeval`. */
export const SIREN = `sin(2*PI*mod(t\\,${PERIOD_S})*(${LOWEST_HZ}+${RISE_HZ_PER_S / 2}*mod(t\\,${PERIOD_S})))/4`;

/** Posts the pitch of each block that is loud throughout. */
export const PITCH_METER = `registerProcessor("pitch", class extends AudioWorkletProcessor {
  process([[block = []]]) {
    const rises = [];
    for (let i = 1; i < block.length; i++) {
      if (block[i - 1] < 0 && block[i] >= 0) rises.push(i - block[i] / (block[i] - block[i - 1]));
    }
    const isLoud = (from) => block.slice(from, from + 32).some((sample) => Math.abs(sample) > 0.15);
    if (isLoud(0) && isLoud(96)) this.port.postMessage((sampleRate * (rises.length - 1)) / (rises.at(-1) - rises[0]));
    return true;
  }
});`;

const BLOCKS = 5;
const BLOCK_MS = 128 / 48;

/** How much of the siren lies between two runs of pitches. It is negative if some was repeated. */
export function skippedMs(before: number[], after: number[]): number {
  const middle = (pitches: number[]) => pitches.sort((a, b) => a - b)[(BLOCKS - 1) / 2] ?? Number.NaN;
  const stepS = (middle(after.slice(0, BLOCKS)) - middle(before.slice(-BLOCKS))) / RISE_HZ_PER_S;
  return 1000 * (stepS - PERIOD_S * Math.round(stepS / PERIOD_S)) - BLOCKS * BLOCK_MS;
}
