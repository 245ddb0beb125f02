package com.stagecast.relay.sdk.live;

import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.live.DelayTrend.Fit;
import com.stagecast.relay.sdk.live.DelayTrend.Verdict;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The rule that tells a pause from a backlog. A sound's <em>delay</em> is when it was read, less where it starts in its source's
 * time. The <em>origin</em> is the delay of sound that has not waited, so a sound is as old as its delay is above the origin.
 *
 * <p>The origin is the least delay seen. A backlog drains or grows, while a source that has paused keeps to real time, so the
 * origin rises to a delay that stays level. If the source then gains on real time, it was a backlog, and the rise is undone.
 */
final class Timeline {
    static final long UNKNOWN = Long.MIN_VALUE;

    /** A delay that is no further above the origin is in step. */
    static final long IN_STEP_NS = 20 * Timing.MS;

    /** Up to here above the origin, a delay may be a slow clock's, and its sound is fresh enough at its full age. */
    static final long NEAR_NS = 100 * Timing.MS;

    /** A source that gets this far ahead of real time, beyond its jitter, is working off a backlog. */
    private static final long RUSH_NS = 55 * Timing.MS;

    private static final int SLOW_BY = 100;
    private static final int RISES_KEPT = 16;

    private final DelayTrend trend = new DelayTrend();
    private final Deque<Long> formerOriginsNs = new ArrayDeque<>();
    private final boolean trustsStart;
    private long originNs = UNKNOWN;

    /** Follows the origin down no faster than a clock's error could. */
    private long pacedOriginNs;

    /** How far the steps that the delay has made would let the origin rise. */
    private long stepsReachNs = Long.MAX_VALUE;

    private boolean hasBegun;
    private long lastStampNs;
    private long lastDurationNs;
    private long startNs;
    private long readNs;
    private long waitNs;

    /** What a sound has shown. {@code originNs} is the origin that the timeline may rise to, if it is level. */
    record Finding(Verdict verdict, DelayTrend.Burst first, long originNs) {}

    /** @param trustsStart whether the first sound counts as fresh. Otherwise the origin is unknown until the delay is level */
    Timeline(boolean trustsStart) {
        this.trustsStart = trustsStart;
    }

    long originNs() {
        return originNs;
    }

    /** Where the last sound starts, with its source's false timestamps put right. */
    long startNs() {
        return startNs;
    }

    /** How long the reader had to wait for the last sound, or 0 if that came in a burst. */
    long waitNs() {
        return waitNs;
    }

    /** By how much the sound that has come since the last wait has gained on real time. */
    long burstNs() {
        return trend.latest(0).gainNs();
    }

    /** Whether it is longer than the source's bursts usually are. */
    boolean isBacklog(DelayTrend.Burst burst) {
        return burst.gainNs() > NEAR_NS + trend.spreadNs();
    }

    /** Whether the last sound may be the first after a pause, whatever those before it have shown. */
    boolean hasJustStepped() {
        return trend.latest(0).stepNs > 0;
    }

    boolean hasBegun() {
        return hasBegun;
    }

    boolean isWithin(long behindNs, long delayNs) {
        return originNs != UNKNOWN && delayNs - originNs <= behindNs;
    }

    /** Takes the next sound. */
    Finding add(long stampNs, long durationNs, long nowNs, Route route) {
        long stepNs = hasBegun ? stepTo(stampNs, nowNs) : 0;
        boolean followsLoss = hasBegun && stepNs > lastDurationNs * 3 / 2;
        waitNs = hasBegun && nowNs - readNs >= Math.min(lastDurationNs, IN_STEP_NS) / 2 ? nowNs - readNs : 0;
        startNs += stepNs;
        readNs = nowNs;
        lastStampNs = stampNs;
        lastDurationNs = durationNs;
        long delayNs = nowNs - startNs;
        if (!hasBegun && trustsStart) {
            moveTo(delayNs);
        }
        hasBegun = true;

        long highestNs = delayNs;
        if (originNs != UNKNOWN) {
            highestNs -= route.shareOf(delayNs, originNs);
            follow(delayNs, highestNs, Math.min(stepNs, Timing.MAX_AGE_NS));
        }
        stepsReachNs = reachAfter(trend.add(startNs, delayNs, waitNs > 0, followsLoss), delayNs);
        if (isWithin(IN_STEP_NS, delayNs)) {
            return new Finding(Verdict.UNSURE, trend.latest(0), originNs);
        }
        Fit fit = trend.fit(stepsReachNs == Long.MAX_VALUE, route.showsQueues());
        long levelNs = fit.leastNs() - (delayNs - highestNs);
        if (route.showsQueues()) {
            levelNs = Math.min(fit.leastNs(), highestNs);
        } else if (fit.verdict() == Verdict.LEVEL_SINCE_STEP) {
            levelNs = Math.min(levelNs, stepsReachNs);
        }
        return new Finding(fit.verdict(), fit.first(), levelNs);
    }

    /** The source has paused, or lost some of its sound. */
    void riseTo(long levelNs) {
        if (originNs != UNKNOWN && levelNs - originNs > IN_STEP_NS) {
            if (formerOriginsNs.size() == RISES_KEPT) {
                formerOriginsNs.removeLast();
            }
            formerOriginsNs.push(originNs);
        }
        if (levelNs > originNs) {
            long reachNs = stepsReachNs;
            moveTo(levelNs);
            stepsReachNs = reachNs == Long.MAX_VALUE ? levelNs : reachNs;
        }
    }

    /** The device has said when the last sound was captured. */
    void onCaptured(long captureNs) {
        formerOriginsNs.clear();
        moveTo(Math.min(captureNs, readNs) - startNs);
    }

    /**
     * Sound is no shorter than its samples, and no gap in it is longer than the time that has passed. Timestamps that say
     * otherwise come from a restart, or from a clock that has been set.
     */
    private long stepTo(long stampNs, long nowNs) {
        long stepNs = stampNs - lastStampNs;
        boolean leaps = originNs != UNKNOWN && nowNs - startNs - stepNs < originNs - RUSH_NS;
        if (stepNs < lastDurationNs / 2) {
            return lastDurationNs;
        }
        return leaps ? Math.min(stepNs, Math.max(lastDurationNs, nowNs - readNs)) : stepNs;
    }

    /** Keeps to the source's clock, and undoes the rises that it outruns. */
    private void follow(long delayNs, long highestNs, long stepNs) {
        long slipNs = isWithin(NEAR_NS, delayNs) ? stepNs / SLOW_BY : 0;
        long beforeNs = Math.min(originNs + slipNs, delayNs);
        originNs = Math.min(beforeNs, highestNs);
        pacedOriginNs = Math.max(pacedOriginNs - (long) (stepNs * DelayTrend.LEVEL), beforeNs) - (beforeNs - originNs);
        if (pacedOriginNs - originNs > RUSH_NS + trend.spreadNs()) {
            while (!formerOriginsNs.isEmpty() && formerOriginsNs.element() >= originNs) {
                formerOriginsNs.pop();
            }
            moveTo(!formerOriginsNs.isEmpty() ? formerOriginsNs.pop() : trustsStart ? originNs : UNKNOWN);
            trend.clear();
        }
    }

    /** Jitter hides some steps, so what a step has beyond the jitter counts twice. A queue that grows makes next to none. */
    private long reachAfter(long stepNs, long delayNs) {
        if (originNs == UNKNOWN) {
            return stepsReachNs == Long.MAX_VALUE || stepNs > 0 ? Long.MAX_VALUE : UNKNOWN;
        }
        long creditNs = Math.max(0, 2 * stepNs - trend.spreadNs());
        return Math.min(Math.max(stepsReachNs, originNs) + creditNs, delayNs);
    }

    private void moveTo(long nextNs) {
        originNs = nextNs;
        pacedOriginNs = nextNs;
        stepsReachNs = nextNs;
    }
}
