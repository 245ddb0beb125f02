import type { Line } from "./line.js";
import type { Link } from "./link.js";
import { RelayError } from "./relay-error.js";
import type { Arrivals } from "./udp-watch.js";

const TICK_MS = 50;

/** Audio or a beacon is due every 200 ms. Ticks are counted, so a page that was itself held up blames nobody. */
const QUIET_TICKS = 5;

/** A server sends a beacon after this long without audio. */
const BEACON_MS = 160;

/** Longer than between two bundles. */
const TICKS_TO_ORDER = 4;

/** An order for beacons lasts twice as long. */
const ORDER_EVERY_TICKS = 20;

/**
 * Notices a path that has died without a word, as when Wi-Fi gives way to mobile. `pulse` changes whenever audio or a
 * beacon comes. When it stops the link's servers are asked, which tells a lost path from a speaker's silence.
 *
 * If the audio outlives all the lines, a standby has taken over. Nobody is left to ask, so the watch ends: the link is
 * soon replaced anyway, and a pause in speech must not make all the lost server's listeners do that at once.
 */
export function watchPulse(link: Link, pulse: () => number | undefined, lines: () => (Line | undefined)[]): void {
  let last: number | undefined;
  let quietTicks = 0;
  let beatsWithoutLine = 0;
  const timer = setInterval(async () => {
    const beat = pulse();
    quietTicks = beat === last ? quietTicks + 1 : 0;
    last = beat;
    if (quietTicks === 0 && lines().every((line) => line?.hasEnded)) beatsWithoutLine++;
    if (quietTicks !== QUIET_TICKS || !beat || beatsWithoutLine > QUIET_TICKS) return;
    const answers = await Promise.all(lines().map((line) => line?.answers()));
    if (!answers.includes(true) && pulse() === beat) link.lose(new RelayError("no_answer"));
  }, TICK_MS);
  void link.silent.then(() => clearInterval(timer));
}

/**
 * On WebRTC a beacon is a packet of padding, from whichever of the link's two servers plays. So a server that stalls in a
 * pause is not taken for a lost path. Only the statistics show such a packet, and they are read when one is due.
 */
export function watchRtpPulse(link: Link, audio: () => number, arrivals: () => Promise<Arrivals>): void {
  let last = 0;
  let packets = 0;
  let beacons = 0;
  let heardMs = performance.now();
  const onArrivals = ({ count, quietMs }: Arrivals) => {
    const cameMs = performance.now() - quietMs;
    if (count !== packets && cameMs > heardMs) {
      heardMs = cameMs;
      beacons++;
    }
    packets = count;
  };
  const pulse = () => {
    const beat = audio();
    if (beat !== last) heardMs = performance.now();
    last = beat;
    // A peer that has been closed meanwhile may refuse to give its counters.
    if (performance.now() - heardMs >= BEACON_MS) arrivals().then(onArrivals, () => {});
    return beat + beacons;
  };
  watchPulse(link, pulse, () => [link.line]);
}

/** A monitor gets no beacons unasked. So while `audio` does not change, they are ordered on the link's socket. */
export function watchOrderedPulse(link: Link, audio: () => number | undefined): void {
  let last: number | undefined;
  let quietTicks = 0;
  let hasBegun = false;
  const pulse = () => {
    const beat = audio();
    hasBegun ||= link.status !== undefined;
    quietTicks = beat === last && hasBegun ? quietTicks + 1 : 0;
    last = beat;
    if (quietTicks % ORDER_EVERY_TICKS === TICKS_TO_ORDER) link.line?.order("beacons");
    return Number(hasBegun) + (beat ?? 0) + (link.line?.heardMs ?? 0);
  };
  watchPulse(link, pulse, () => [link.line]);
}
