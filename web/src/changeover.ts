import { MAX_AGE_MS } from "./gate.js";
import { LONGEST_PACKET_MS, TICKS_PER_MS } from "./lag.js";
import type { Link } from "./link.js";

const LOOK_MS = 10;

/** How far behind the new link must be. An element needs some of it to start, and a packet's position is known to 10 ms. */
const MARGIN_MS = 30;

/** Slower than a jitter buffer can stretch its audio. */
const HOLD_BACK_MS_PER_LOOK = 2;

/** Longer than any packet. */
const SILENT_MS = 200;

/** The old server plays on for longer than this after it has lost the seat. */
const LONGEST_MS = 4000;

/** Whether the old link has just played something that its successor could go on with, or repeat. */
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
  let old = position(former);
  const look = () => {
    if (!former.isClosed) old = position(former) ?? old;
    const behindMs = lagMs(old, position(successor));
    if (former.isClosed) {
      // What the new link plays may be a repeat, until its place is known or the old link's last frame is too old.
      if (behindMs !== undefined || !old || performance.now() >= old.playedMs + MAX_AGE_MS) finish(behindMs ?? 0);
    } else if ((behindMs ?? 0) >= MARGIN_MS || isSilent(old) || performance.now() >= untilMs) {
      former.close();
    } else if (behindMs !== undefined) {
      receiver.jitterBufferTarget = (receiver.jitterBufferTarget ?? 0) + HOLD_BACK_MS_PER_LOOK;
    }
  };
  const timer = setInterval(look, LOOK_MS);
  const handOver = () => {
    if (!successor.isClosed) attach();
    unheard.srcObject = null;
  };
  const finish = (behindMs: number) => {
    clearInterval(timer);
    if (behindMs > MARGIN_MS) setTimeout(handOver, behindMs - MARGIN_MS);
    else handOver();
    setTimeout(() => {
      if (successor.isClosed) return;
      receiver.track.enabled = true;
      receiver.jitterBufferTarget = null;
    }, behindMs);
  };
  former.onClose(() => {
    // This silences the track for those who tap the stream. An element that is given it meanwhile plays it all the same.
    receiver.track.enabled = false;
    look();
  });
  void former.silent.then(() => former.close());
  successor.onClose(() => former.close());
}

/** How far a link has played, on the speaker's clock, and when it began its last packet. */
interface Position {
  ticks: number;
  playedMs: number;
}

/** Undefined once that packet is too old to come again. */
function position(link: Link): Position | undefined {
  const [played] = link.receiver?.getSynchronizationSources() ?? [];
  const offset = link.rtpOffset;
  if (!played || offset === undefined) return undefined;
  const playedMs = played.timestamp - performance.timeOrigin;
  const sinceMs = performance.now() - playedMs;
  const ticks = played.rtpTimestamp - offset + Math.min(sinceMs, LONGEST_PACKET_MS) * TICKS_PER_MS;
  return sinceMs < MAX_AGE_MS ? { ticks, playedMs } : undefined;
}

function isSilent(position: Position | undefined): boolean {
  return !position || performance.now() - position.playedMs >= SILENT_MS;
}

/** Undefined too for statuses from either side of a hand-off, which go by different speakers' clocks. */
function lagMs(old: Position | undefined, next: Position | undefined): number | undefined {
  const ms = old && next ? ((old.ticks - next.ticks) | 0) / TICKS_PER_MS : Infinity;
  return Math.abs(ms) < MAX_AGE_MS ? ms : undefined;
}
