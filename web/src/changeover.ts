import { MAX_AGE_MS } from "./gate.js";
import type { Link } from "./link.js";

const TICKS_PER_MS = 48;
const LOOK_MS = 10;

/** How far behind the new link must be. An element needs some of it to start, and a packet's position is known to 10 ms. */
const MARGIN_MS = 30;

/** Slower than a jitter buffer can stretch its audio. */
const HOLD_BACK_MS_PER_LOOK = 2;

/** Longer than any packet. */
const SILENT_MS = 200;

/** The old server plays on for longer than this after it has lost the seat. */
const LONGEST_MS = 4000;

/** Whether the old link is in the middle of something that its successor could go on with. */
export function canChangeOver(former: Link, successor: Link): boolean {
  return successor.receiver !== undefined && position(former) !== undefined;
}

/**
 * Goes from one WebRTC link to the next without skipping or repeating. Each has a jitter buffer of its own, so the new one
 * plays unheard, and is held back until it is a little behind. The old one is then closed, and the new one is heard from where
 * that stopped. `attach` is called in between, to give it the listener's element.
 */
export function changeOver(former: Link, successor: Link, attach: () => void): void {
  const receiver = successor.receiver as RTCRtpReceiver;
  // A jitter buffer runs only while an element plays it.
  const unheard = Object.assign(new Audio(), { autoplay: true, muted: true });
  unheard.srcObject = successor.stream ?? null;
  const untilMs = performance.now() + LONGEST_MS;
  let behindMs = 0;
  const timer = setInterval(() => {
    const [old, next] = [position(former), position(successor)];
    const lagMs = old === undefined || next === undefined ? Number.NaN : ((old - next) | 0) / TICKS_PER_MS;
    // Statuses from either side of a hand-off go by different speakers' clocks.
    const isKnown = Math.abs(lagMs) < MAX_AGE_MS;
    behindMs = isKnown ? lagMs : 0;
    if (old === undefined || behindMs >= MARGIN_MS || performance.now() >= untilMs) former.close();
    else if (isKnown) receiver.jitterBufferTarget = (receiver.jitterBufferTarget ?? 0) + HOLD_BACK_MS_PER_LOOK;
  }, LOOK_MS);
  const handOver = () => {
    if (!successor.isClosed) attach();
    unheard.srcObject = null;
  };
  former.onClose(() => {
    clearInterval(timer);
    // This silences the track for those who tap the stream. An element that is given it meanwhile plays it all the same.
    receiver.track.enabled = false;
    if (behindMs > MARGIN_MS) setTimeout(handOver, behindMs - MARGIN_MS);
    else handOver();
    setTimeout(() => {
      if (successor.isClosed) return;
      receiver.track.enabled = true;
      receiver.jitterBufferTarget = null;
    }, behindMs);
  });
  void former.silent.then(() => former.close());
  successor.onClose(() => former.close());
}

/** What a link is playing now, on the speaker's clock. Undefined in a silence. */
function position(link: Link): number | undefined {
  const [played] = link.receiver?.getSynchronizationSources() ?? [];
  const offset = link.rtpOffset;
  if (!played || offset === undefined) return undefined;
  const sinceMs = performance.timeOrigin + performance.now() - played.timestamp;
  return sinceMs < SILENT_MS ? played.rtpTimestamp - offset + sinceMs * TICKS_PER_MS : undefined;
}
