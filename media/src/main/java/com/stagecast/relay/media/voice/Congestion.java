package com.stagecast.relay.media.voice;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Tells loss on a few listeners' own links from a saturated path that they all share, by how much they miss together.
 * Repair cures the first and feeds the second, so the server then takes a break from it.
 */
final class Congestion {
    /** What one listener can report in a second, and so what is always allowed. */
    static final int MISSED_PER_SECOND = 50;

    private static final double MISSED_SHARE = 0.1;

    /** A bundle that everybody loses is an accident, and is repaired. */
    private static final double MISSED_PER_LISTENER_AT_ONCE = 4;

    private static final long BREAK_NS = 5 * Timing.SECOND;

    private final Counter listeners;
    private final Counter breaks;
    private double credit;
    private long creditedNs;
    private long untilNs;

    Congestion(Counters counters) {
        listeners = counters.get("listeners");
        breaks = counters.get("congestions_total");
    }

    void onSent(long frames) {
        credit += (double) frames * MISSED_SHARE;
    }

    void onMissed(long frames, long nowNs) {
        double most = MISSED_PER_SECOND + MISSED_PER_LISTENER_AT_ONCE * (double) listeners.value();
        double earned = MISSED_PER_SECOND * (double) (nowNs - creditedNs) / Timing.SECOND;
        credit = Math.min(most, credit + earned) - (double) frames;
        creditedNs = nowNs;
        if (credit < 0) {
            credit = 0;
            if (!isCongested(nowNs)) {
                untilNs = nowNs + BREAK_NS;
                breaks.increment();
            }
        }
    }

    boolean isCongested(long nowNs) {
        return nowNs < untilNs;
    }
}
