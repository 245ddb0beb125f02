package com.stagecast.relay.media.voice;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Tells trouble on a few listeners' own links from a saturated path that they all share, by how much they report
 * together. A deep queue on that path shows as delay, and a shallow one as loss. Either makes the server bundle more.
 * Repair cures a listener's own loss but feeds a shared one, so the server then takes a break from it too.
 */
final class Congestion {
    /** What one listener can report in a second, and so what is always allowed. */
    static final int MISSED_PER_SECOND = 50;

    /** A busy server is asked for no repairs, and hears of loss only with each ping. */
    static final long MISSED_FOR_NS = 3 * Timing.SECOND;

    private static final double MISSED_SHARE = 0.1;

    /** A bundle that everybody loses is an accident, and is repaired. */
    private static final double MISSED_PER_LISTENER_AT_ONCE = 6;

    /** Above a phone link's jitter. */
    private static final int QUEUED_ABOVE_MS = 60;

    /** With the largest bundles, twice this and nothing is in time. */
    private static final int JAMMED_ABOVE_MS = 120;

    /** A cover plays for a second, so a ration adds 3% to the audio. At once it is one lost server's share, in a full cell. */
    private static final double COVERS_PER_FRAME = 0.03 / 50;

    private static final double COVERS_PER_LISTENER_AT_ONCE = 0.05;
    private static final int COVERS_PER_SECOND = 5;
    private static final long RATION_FOR_NS = 2 * Timing.SECOND;

    private static final long BREAK_NS = 5 * Timing.SECOND;

    /** Without word of the queue for this long, it is taken to be gone. */
    private static final long POLL_HOLDS_NS = 3 * Timing.SECOND;

    private static final int MOST_THINNED = Ceiling.MOST_FRAMES - 2;

    private final Bundling bundling;
    private final Counter listeners;
    private final Counter breaks;
    private final Tolerance missed = new Tolerance(MISSED_PER_SECOND, MISSED_PER_LISTENER_AT_ONCE);
    private final QueuePoll queue = new QueuePoll();
    private final Tolerance covers = new Tolerance(COVERS_PER_SECOND, COVERS_PER_LISTENER_AT_ONCE);
    private long breakUntilNs;
    private long rationUntilNs;
    private long pollHoldsUntilNs;
    private int thinned;

    Congestion(Counters counters, Bundling bundling) {
        this.bundling = bundling;
        listeners = counters.get("listeners");
        breaks = counters.get("congestions_total");
    }

    void onSent(long frames) {
        missed.credit += (double) frames * MISSED_SHARE;
        covers.credit += (double) frames * COVERS_PER_FRAME;
    }

    void onMissed(long frames, long nowNs) {
        if (missed.isExceededBy(frames, nowNs)) {
            onOverrun(nowNs);
            if (nowNs >= breakUntilNs) {
                breakUntilNs = nowNs + BREAK_NS;
                breaks.increment();
            }
        }
    }

    void onQueueReport(int queuedMs, long nowNs) {
        if (!queue.add(queuedMs, nowNs)) {
            return;
        }
        thinned = framesToLeaveOut(nowNs);
        pollHoldsUntilNs = nowNs + POLL_HOLDS_NS;
        if (queue.sharedMs() <= QUEUED_ABOVE_MS) {
            thinned = Math.max(0, thinned - 1);
        } else if (!queue.isFalling()) {
            boolean lastResort = queue.sharedMs() > JAMMED_ABOVE_MS && bundling.isDeepest(nowNs);
            thinned = Math.min(MOST_THINNED, lastResort ? thinned + 1 : thinned);
            onOverrun(nowNs);
        }
    }

    /** How many frames of each bundle the network has no room for. Most audio in time beats all of it too late. */
    int framesToLeaveOut(long nowNs) {
        return nowNs < pollHoldsUntilNs ? thinned : 0;
    }

    /** Whether audio is waiting in the network. */
    boolean isQueued(long nowNs) {
        return nowNs < pollHoldsUntilNs && queue.sharedMs() > QUEUED_ABOVE_MS;
    }

    /** Whether listeners should do without repairs. */
    boolean isCongested(long nowNs) {
        return nowNs < breakUntilNs || isSaturated(nowNs);
    }

    /** Whether the network is overrun although the server bundles all it can, so that a newcomer would harm the rest. */
    boolean isSaturated(long nowNs) {
        return framesToLeaveOut(nowNs) > 0;
    }

    /** Whether a standby may start to play for one more listener. */
    boolean mayCover(long nowNs) {
        return nowNs >= rationUntilNs || !covers.isExceededBy(1, nowNs);
    }

    private void onOverrun(long nowNs) {
        rationUntilNs = nowNs + RATION_FOR_NS;
        bundling.onOverrun(nowNs);
    }

    /** Credit for bad news, which good news and time earn. */
    private final class Tolerance {
        double credit;

        private final int perSecond;
        private final double perListener;
        private long creditedNs;

        Tolerance(int perSecond, double perListener) {
            this.perSecond = perSecond;
            this.perListener = perListener;
        }

        boolean isExceededBy(long cost, long nowNs) {
            double most = perSecond * (double) MISSED_FOR_NS / Timing.SECOND + perListener * (double) listeners.value();
            double earned = perSecond * (double) (nowNs - creditedNs) / Timing.SECOND;
            double left = Math.min(most, credit + earned) - (double) cost;
            credit = Math.max(0, left);
            creditedNs = nowNs;
            return left < 0;
        }
    }
}
