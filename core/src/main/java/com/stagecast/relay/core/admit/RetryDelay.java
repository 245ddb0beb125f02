package com.stagecast.relay.core.admit;

import com.stagecast.relay.protocol.door.Route;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * How long those who get no place stay away. It is the length of the queue, unless they are so many that they would each have to
 * ask more than four times, which would take the time of joins. So it follows the size of the crowd outside, without counting it.
 */
final class RetryDelay {
    private static final double WANTED_SHARE = 0.25;

    /** At ten times the capacity, the delay doubles in under 2 s. */
    private static final long RESPONSE_NS = 400 * Timing.MS;

    private double delayNs = AdmissionQueue.LONGEST_WAIT_NS;
    private double placed;
    private double refused;
    private long steppedNs;

    void onPlaced() {
        placed++;
    }

    void onRefused() {
        refused++;
    }

    /** @param sentOn the share of newcomers that the doors let through */
    void step(double sentOn, long nowNs) {
        double elapsed = Math.min(1, (double) (nowNs - steppedNs) / RESPONSE_NS);
        double share = sentOn * (placed + 1) / (placed + refused + 1);
        delayNs = Math.clamp(
                delayNs * Math.exp((WANTED_SHARE - share) * elapsed),
                (double) AdmissionQueue.LONGEST_WAIT_NS,
                (double) Route.LONGEST_WAIT_MS * Timing.MS);
        placed *= Math.exp(-elapsed);
        refused *= Math.exp(-elapsed);
        steppedNs = nowNs;
    }

    long longestNs() {
        return (long) delayNs;
    }
}
