import type { Line } from "./line.js";
import type { Link } from "./link.js";
import { RelayError } from "./relay-error.js";

const TICK_MS = 50;

/** Audio or a beacon is due every 200 ms. Ticks are counted, so a page that was itself held up blames nobody. */
const QUIET_TICKS = 5;

/**
 * Notices a path that has died without a word, as when Wi-Fi gives way to mobile. `pulse` changes whenever audio or a
 * beacon comes. When it stops the link's servers are asked, which tells a lost path from a speaker's silence.
 */
export function watchPulse(link: Link, pulse: () => number | undefined, lines: () => (Line | undefined)[]): void {
  let last: number | undefined;
  let quietTicks = 0;
  const timer = setInterval(async () => {
    const beat = pulse();
    quietTicks = beat === last ? quietTicks + 1 : 0;
    last = beat;
    if (quietTicks !== QUIET_TICKS || !beat) return;
    const answers = await Promise.all(lines().map((line) => line?.answers()));
    if (!answers.includes(true) && pulse() === beat) link.lose(new RelayError("no_answer"));
  }, TICK_MS);
  void link.silent.then(() => clearInterval(timer));
}
