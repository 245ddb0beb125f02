/** Eight blocks of a browser's audio thread. */
export const TONE_WINDOW = 1024;

/** Of one tone in sound at 48 kHz. A Hann window keeps the other tones out of it. */
export function amplitudeOf(hz: number, sound: Float32Array): number {
  let [sines, cosines] = [0, 0];
  sound.forEach((sample, at) => {
    const weighted = sample * Math.sin((Math.PI * at) / sound.length) ** 2;
    sines += weighted * Math.sin((2 * Math.PI * hz * at) / 48_000);
    cosines += weighted * Math.cos((2 * Math.PI * hz * at) / 48_000);
  });
  return (4 * Math.hypot(sines, cosines)) / sound.length;
}
