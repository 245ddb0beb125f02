package com.stagecast.relay.drill.bench;

import com.stagecast.relay.protocol.wire.Timing;
import org.HdrHistogram.Histogram;

/** What the listeners of one thread played, of the frames that were due in one window of time. */
final class Tally {
    final Histogram latencyUs = new Histogram(60_000_000, 2);
    long fromNs = Long.MAX_VALUE;
    long untilNs = Long.MAX_VALUE;

    /** Frames with the wrong bytes, or out of order, at any time. */
    long wrong;

    /** How many listeners have played anything. */
    int hearing;

    /** Returns whether the frame is in the window. */
    boolean record(long dueNs, long nowNs) {
        boolean inWindow = dueNs >= fromNs && dueNs < untilNs;
        if (inWindow) {
            latencyUs.recordValue(Math.min(nowNs - dueNs, 60 * Timing.SECOND) / 1000);
        }
        return inWindow;
    }
}
