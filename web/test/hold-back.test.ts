import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Listener } from "../src/listener.js";
import { knownIssue } from "./support/known-issue.js";
import { offerWebRtc, Peer } from "./support/peer.js";
import { AUDIO } from "./support/silent-audio.js";
import { pass, simulateTime } from "./support/simulated-time.js";
import { Socket } from "./support/socket.js";

const STEP_MS = 10;
const OLD_DELAY_MS = 200;

/** Chromium's element is heard this long after it is given a stream, whether or not the track is enabled. */
const START_MS = 30;

/** A draining server's standby takes its sessions after this long, which closes the sockets that follow them. */
const TAKEN_MS = 2000;

/** A jitter buffer that plays this far behind the speaker, and further if it heeds `jitterBufferTarget`. */
class Receiver {
  jitterBufferTarget: number | null = null;
  readonly track = { enabled: true };
  #heldMs = 0;

  constructor(
    private readonly delayMs: number,
    private readonly heedsTarget: boolean,
  ) {}

  get positionMs(): number {
    // A real one takes seconds to make up for it.
    if (this.heedsTarget) this.#heldMs = Math.max(this.#heldMs, this.jitterBufferTarget ?? 0);
    return performance.now() - this.delayMs - this.#heldMs;
  }

  getSynchronizationSources() {
    return [{ rtpTimestamp: 48 * this.positionMs, timestamp: performance.timeOrigin + performance.now() }];
  }
}

/** How far beyond the old link the new one is heard to begin, in a drain. It is negative for a repeat. */
async function skipMs(t: TestContext, dialsAfterMs: number, aheadMs: number, heedsTarget = true): Promise<number> {
  Object.assign(globalThis, { WebSocket: Socket, ...AUDIO });
  Socket.opened = [];
  simulateTime(t);
  offerWebRtc(t);
  t.mock.method(Math, "random", () => dialsAfterMs / 3000);
  const [old, next] = [new Receiver(OLD_DELAY_MS, heedsTarget), new Receiver(OLD_DELAY_MS - aheadMs, heedsTarget)];
  Peer.receivers = [old, next];
  const onStream = t.mock.fn();
  const listener = new Listener({ url: ["http://one", "http://two"], token: "t", onStream });
  t.after(() => listener.close());
  const status = { standby: true, speakerState: "connected", rtpOffset: 0 };

  let stoppedAtMs: number | undefined;
  for (let passedMs = 0; passedMs < 10_000; passedMs += STEP_MS) {
    await pass(t, STEP_MS);
    if (Peer.opened[0]?.closed) stoppedAtMs ??= old.positionMs;
    if (stoppedAtMs !== undefined && onStream.mock.callCount() > 1) return next.positionMs + START_MS - stoppedAtMs;
    if (passedMs < TAKEN_MS) Socket.opened[0]?.accept("one", { ...status, move: passedMs > 0 });
    else Socket.opened[0]?.onclose?.();
    Socket.opened[1]?.accept("two", status);
  }
  return assert.fail("the listener did not move");
}

for (const dialsAfterMs of [100, 1700, 2800]) {
  for (const aheadMs of [100, -170]) {
    test(`a WebRTC listener that dials ${dialsAfterMs} ms into a drain goes on level at a server ${aheadMs} ms ahead`, async (t) => {
      const skippedMs = await skipMs(t, dialsAfterMs, aheadMs);

      assert.ok(Math.abs(skippedMs) <= 2 * STEP_MS, `the move skipped ${skippedMs} ms`);
    });
  }
}

test("nothing is repeated if the old connection stops before a slower server's first packet", async (t) => {
  Object.assign(globalThis, { WebSocket: Socket, ...AUDIO });
  Socket.opened = [];
  simulateTime(t);
  offerWebRtc(t);
  const [old, next] = [new Receiver(OLD_DELAY_MS, true), new Receiver(OLD_DELAY_MS + 300, true)];
  Peer.receivers = [old, next];
  const onStream = t.mock.fn();
  const listener = new Listener({ url: ["http://one", "http://two"], token: "t", onStream });
  t.after(() => listener.close());
  const status = { standby: true, speakerState: "connected", rtpOffset: 0 };
  await pass(t, STEP_MS);
  Socket.opened[0]?.accept("one", status);
  await pass(t, STEP_MS);

  const stoppedAtMs = old.positionMs;
  const last = old.getSynchronizationSources();
  old.getSynchronizationSources = () => last;
  const unplayed = t.mock.method(next, "getSynchronizationSources", () => []);
  Socket.opened[0]?.accept("one", { ...status, move: true, paced: true });
  for (let passedMs = 0; onStream.mock.callCount() < 2; passedMs += STEP_MS) {
    assert.ok(passedMs < 1000, "the listener moves");
    if (passedMs === 250) unplayed.mock.restore();
    await pass(t, STEP_MS);
    Socket.opened[1]?.accept("two", status);
  }

  const skippedMs = next.positionMs + START_MS - stoppedAtMs;
  assert.ok(skippedMs >= 0, `the move skipped ${skippedMs} ms`);
});

test("nothing is skipped in a browser that cannot hold its jitter buffer back", async (t) => {
  const skippedMs = await skipMs(t, 100, 100, false);

  await knownIssue("the move skipped 1", () => assert.ok(skippedMs <= STEP_MS, `the move skipped ${skippedMs} ms`));
});
