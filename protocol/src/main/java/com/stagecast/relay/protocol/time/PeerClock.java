package com.stagecast.relay.protocol.time;

import com.stagecast.relay.protocol.wire.Timing;

/**
 * What round trips prove about a neighbour's monotonic clock. A reading that the neighbour took in answer to our
 * question was taken after we asked, so each answer bounds the offset between the clocks from below, however the delay
 * is split between the two directions. The error, which is the question's travel time, counts against the frame.
 */
public final class PeerClock {
    static final long MAX_READING_US = Long.MAX_VALUE / 4000;

    private boolean known;
    private long offsetNs;
    private long offsetAtNs;
    private long forgottenAtNs;
    private long bestRttNs = Long.MAX_VALUE;
    private long rttNs;

    /** Takes the answer, read at {@code peerUs} on the neighbour's clock, to a question sent at {@code askedNs}. */
    public void onAnswer(long askedNs, long peerUs, long nowNs) {
        if (askedNs > nowNs || askedNs < forgottenAtNs || peerUs > MAX_READING_US) {
            return;
        }
        long peerNs = peerUs * 1000;
        long atLeast = askedNs - peerNs - 1000 - (nowNs - askedNs) / Timing.DRIFT_DIVISOR;
        // An offset above what this answer allows means that our own clock stood still.
        boolean contradicted = offset(nowNs) > nowNs - peerNs;
        offsetNs = known && !contradicted ? Math.max(offset(nowNs), atLeast) : atLeast;
        offsetAtNs = nowNs;
        known = true;

        long sampleNs = nowNs - askedNs;
        rttNs = bestRttNs == Long.MAX_VALUE ? sampleNs : rttNs + (Math.min(sampleNs, Timing.SECOND) - rttNs) / 4;
        bestRttNs = Math.min(bestRttNs, sampleNs);
    }

    /** Voids the bound, and the answers still on their way, because this device may have slept. */
    public void forget(long nowNs) {
        known = false;
        forgottenAtNs = nowNs;
    }

    public boolean isKnown() {
        return known;
    }

    /** The earliest local time at which the neighbour's clock can have read this. Never later than now. */
    public long earliestLocalNs(long peerUs, long nowNs) {
        if (!known || peerUs > MAX_READING_US) {
            return nowNs - Timing.MAX_AGE_NS;
        }
        return Math.min(nowNs, peerUs * 1000 + offset(nowNs));
    }

    /** The most that the neighbour's clock can read by now, if it is known. */
    public long latestPeerUs(long nowNs) {
        return (nowNs - offset(nowNs)) / 1000;
    }

    /** The smoothed round trip, or 0 before the first answer. */
    public long rttNs() {
        return rttNs;
    }

    /** The shortest round trip so far, or {@code Long.MAX_VALUE} before the first answer. */
    public long bestRttNs() {
        return bestRttNs;
    }

    /** The least that our clock can be ahead of the neighbour's. */
    long offset(long nowNs) {
        return offsetNs - (nowNs - offsetAtNs) / Timing.DRIFT_DIVISOR;
    }
}
