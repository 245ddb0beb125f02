package com.stagecast.relay.core.admit;

import com.stagecast.relay.protocol.wire.Timing;

/** How many joins a queue has lately finished for each moment in which some were waiting. */
final class ServiceRate {
    private static final long MEMORY_NS = 400 * Timing.MS;

    /** It starts from a guess of 4,000 a second, which weighs as much as this much measuring. */
    private static final long GUESS_NS = Timing.MS;

    private static final int GUESSED_JOINS = 4;

    private double joins;
    private double spentNs;
    private long measuredToNs;

    ServiceRate() {
        restart(0);
    }

    void restart(long nowNs) {
        joins = GUESSED_JOINS;
        spentNs = GUESS_NS;
        measuredToNs = nowNs;
    }

    void count(int finished, long nowNs) {
        double kept = Math.exp((double) (measuredToNs - nowNs) / MEMORY_NS);
        joins = joins * kept + finished;
        spentNs = spentNs * kept + MEMORY_NS * (1 - kept);
        measuredToNs = nowNs;
    }

    int joinsIn(long durationNs) {
        return (int) Math.ceil(joins * (double) durationNs / spentNs);
    }

    long timeForNs(int count) {
        return (long) (count * spentNs / joins);
    }
}
