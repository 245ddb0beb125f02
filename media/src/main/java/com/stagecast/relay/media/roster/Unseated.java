package com.stagecast.relay.media.roster;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.Arrays;

/** Counts the displaced listeners whom a door could not be sure to seat, for a little longer than the 2 s within which each asks again. */
final class Unseated {
    private static final long PERIOD_NS = 500 * Timing.MS;

    private final int[] counts = new int[7];
    private long period = Long.MIN_VALUE;

    void add(long nowNs) {
        advance(nowNs);
        counts[Math.floorMod(period, counts.length)]++;
    }

    int recent(long nowNs) {
        advance(nowNs);
        return Arrays.stream(counts).sum();
    }

    private void advance(long nowNs) {
        long present = Math.floorDiv(nowNs, PERIOD_NS);
        period = Math.max(period, present - counts.length);
        while (period < present) {
            counts[Math.floorMod(++period, counts.length)] = 0;
        }
    }
}
