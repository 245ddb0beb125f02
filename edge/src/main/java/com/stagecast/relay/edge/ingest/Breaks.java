package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.protocol.wire.Timing;

/** Adds up the steps by which a stream has fallen behind. A break in capture leaves the lag level afterwards, and a queue does not. */
final class Breaks {
    private static final long LEAST_NS = 15 * Timing.MS;
    private static final int LEVEL_PACKETS = 4;

    private long lastLagNs;
    private long stepNs;
    private long levelNs;
    private int level;
    private long sumNs;

    /** Takes each packet's lag, and says whether most of it came in such steps. */
    boolean explain(long lagNs) {
        if (lagNs - lastLagNs >= LEAST_NS) {
            stepNs = lagNs - lastLagNs;
            levelNs = lagNs;
            level = 0;
        } else if (Math.abs(lagNs - levelNs) > stepNs / 3) {
            stepNs = 0;
        } else if (++level == LEVEL_PACKETS) {
            sumNs += stepNs;
        }
        lastLagNs = lagNs;
        sumNs = Math.min(sumNs, lagNs);
        return 2 * sumNs > lagNs;
    }

    /** The stream has been dated anew, and has this lag left. */
    void restartAt(long lagNs) {
        lastLagNs = lagNs;
        stepNs = 0;
        sumNs = 0;
    }
}
