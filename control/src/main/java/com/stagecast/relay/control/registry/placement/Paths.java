package com.stagecast.relay.control.registry.placement;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.Comparator;

/**
 * How long the ways from a room's speakers to its listeners are, with one pair of brokers.
 *
 * @param onAirNs the longest from those who have the floor
 * @param longestNs the longest from any speaker to any cell, where the next listener may join
 * @param aloneNs the longest if the better lane is lost
 */
record Paths(long onAirNs, long longestNs, long meanNs, long aloneNs) {
    /** What a latency of 250 ms leaves, after the slowest links of a listener and a speaker that the promises cover. */
    private static final long TIMELY_NS = 125 * Timing.MS;

    /** Nobody hears a smaller gain. */
    private static final long LEAST_GAIN_NS = 20 * Timing.MS;

    static final Comparator<Paths> BEST_FIRST = Comparator.<Paths>comparingLong(paths -> overNs(paths.onAirNs))
            .thenComparingLong(paths -> overNs(paths.longestNs))
            .thenComparingLong(Paths::meanNs)
            .thenComparingLong(Paths::aloneNs);

    /** By how much a path is too long. */
    static long overNs(long pathNs) {
        return Math.max(pathNs, TIMELY_NS) - TIMELY_NS;
    }

    /** Each move comes earlier in {@link #BEST_FIRST}, so a room whose people stay as they are comes to rest. */
    boolean areWorthLeaving(Paths next) {
        return BEST_FIRST.compare(next, this) < 0
                && (mends(onAirNs, next.onAirNs)
                        || mends(longestNs, next.longestNs)
                        || mends(aloneNs, next.aloneNs)
                        || next.meanNs <= meanNs - LEAST_GAIN_NS);
    }

    private static boolean mends(long oldNs, long newNs) {
        return oldNs > TIMELY_NS && newNs <= oldNs - LEAST_GAIN_NS;
    }
}
