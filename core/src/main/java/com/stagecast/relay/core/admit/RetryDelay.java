package com.stagecast.relay.core.admit;

import com.stagecast.relay.protocol.door.Route;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * How long those who get no place stay away. It is half of the queue's length, unless they are so many that they would each have to
 * ask more than four times, which would take the time of joins. So it follows the size of the crowd outside, without counting it.
 */
final class RetryDelay {
    private static final double WANTED_SHARE = 0.25;

    /** At ten times the capacity, the delay doubles in under 2 s. */
    private static final long RESPONSE_NS = 400 * Timing.MS;

    private double delayNs = AdmissionQueue.RETRY_NS;
    private double turnedAway;
    private double placed;
    private double served;
    private long steppedNs;

    void onTurnedAway() {
        turnedAway++;
    }

    void onPlaced() {
        placed++;
    }

    void onServed() {
        served++;
    }

    /** @param sentOn the share of newcomers that the doors let through */
    void step(double sentOn, long nowNs) {
        double elapsed = Math.min(1, (double) (nowNs - steppedNs) / RESPONSE_NS);
        // A queue that only drains shows no crowd outside, and one that only fills has had none to serve.
        double asked = turnedAway + Math.min(placed, served);
        double share = Math.min(1, (served + 1) / (asked / sentOn + 1));
        delayNs = Math.clamp(
                delayNs * Math.exp((WANTED_SHARE - share) * elapsed),
                (double) AdmissionQueue.RETRY_NS,
                (double) Route.LONGEST_WAIT_MS * Timing.MS);
        turnedAway *= Math.exp(-elapsed);
        placed *= Math.exp(-elapsed);
        served *= Math.exp(-elapsed);
        steppedNs = nowNs;
    }

    long longestNs() {
        return (long) delayNs;
    }
}
