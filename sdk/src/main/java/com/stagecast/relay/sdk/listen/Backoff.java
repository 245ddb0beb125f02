package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.wire.Timing;

/**
 * How soon a request that has no answer is repeated. The first repeats come quickly, to outlast a burst of loss, and each
 * later one waits half as long again. None comes sooner than an answer could through a {@link Jam}. Only
 * time without requests shortens the wait again, so trouble that keeps coming back draws few.
 */
final class Backoff {
    private static final long FIRST_NS = 25 * Timing.MS;

    /** Short enough to hear again within a second of the link's return. */
    static final long LONGEST_NS = 600 * Timing.MS;

    private final Jam jam;
    private long waitNs;
    private long dueNs;

    Backoff(Jam jam) {
        this.jam = jam;
    }

    /** For a request that has nothing to do with the last. */
    void reset() {
        waitNs = 0;
    }

    /** When to repeat a request that goes now. The bounds on the wait give way to a jam. */
    long nextNs(long atLeastNs, long atMostNs, long nowNs) {
        long restedNs = Math.max(0, nowNs - dueNs) / 2;
        long thisNs = Math.min(atMostNs, Math.max(Math.max(FIRST_NS, atLeastNs), waitNs - restedNs));
        waitNs = thisNs * 3 / 2;
        dueNs = nowNs + Math.max(thisNs, jam.waitNs(nowNs));
        return dueNs;
    }

    long nextNs(long atLeastNs, long nowNs) {
        return nextNs(atLeastNs, LONGEST_NS, nowNs);
    }
}
