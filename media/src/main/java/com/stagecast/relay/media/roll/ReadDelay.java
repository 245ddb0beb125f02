package com.stagecast.relay.media.roll;

import com.stagecast.relay.protocol.wire.Timing;

/**
 * How late a server reads one bridge's calls: their age, less the distance. A call looks a round trip old as it arrives, so
 * the shortest round trip is distance. So is any delay outside the socket that has stood for a whole span, since routes change.
 */
final class ReadDelay {
    /** Longer than a stall of the host, through which datagrams wait before they reach the socket. */
    static final long SPAN_NS = 2 * Timing.SECOND;

    private long spanEndsNs;
    private long leastInSpanNs = Long.MAX_VALUE;
    private long standingNs;
    private long delayNs;
    private long worstNs;

    ReadDelay(long nowNs) {
        spanEndsNs = nowNs + SPAN_NS;
    }

    /** That of the newest call. */
    long ns() {
        return delayNs;
    }

    /** The longest since this was last asked. */
    long takeWorstNs() {
        long ns = worstNs;
        worstNs = 0;
        return ns;
    }

    void onCall(long ageNs, long inSocketNs, long bestRttNs, long nowNs) {
        leastInSpanNs = Math.min(leastInSpanNs, ageNs - inSocketNs);
        standingNs = Math.min(standingNs, leastInSpanNs);
        if (nowNs >= spanEndsNs) {
            standingNs = leastInSpanNs;
            leastInSpanNs = Long.MAX_VALUE;
            spanEndsNs = nowNs + SPAN_NS;
        }
        long distanceNs = Math.max(bestRttNs, standingNs) / Timing.MS * Timing.MS;
        delayNs = Math.max(0, ageNs - distanceNs);
        worstNs = Math.max(worstNs, delayNs);
    }
}
