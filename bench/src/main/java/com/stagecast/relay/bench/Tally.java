package com.stagecast.relay.bench;

import com.stagecast.relay.protocol.wire.Timing;
import org.HdrHistogram.Histogram;

/** What the listeners of one thread played, of the frames that were due in one window of time. */
final class Tally {
    /** Of the frames that came from the measured server. */
    final Histogram latencyUs = new Histogram(60_000_000, 2);

    long fromNs = Long.MAX_VALUE;
    long untilNs = Long.MAX_VALUE;

    /** Frames with the wrong bytes, or out of order, at any time. */
    long wrong;

    /** How many listeners have played anything. */
    int hearing;

    boolean isInWindow(long dueNs) {
        return dueNs >= fromNs && dueNs < untilNs;
    }

    void record(long latencyNs) {
        latencyUs.recordValue(Math.min(latencyNs, 60 * Timing.SECOND) / 1000);
    }
}
