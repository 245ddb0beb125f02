package com.stagecast.relay.protocol.time;

import com.stagecast.relay.protocol.wire.Timing;

/**
 * What servers' wall clocks add to a {@link PeerClock}. Its bound makes a frame look too old by the travel time of our
 * quickest question. Wall clocks measure that time, and so it is credited to the frame.
 *
 * <p>The credit is at most half of the round trip, so wrong clocks do harm only on a link that is lopsided too. It is
 * nothing if the clocks do not fit the round trips. Along a path the skews in between cancel, so a frame looks too
 * young by {@link Timing#WALL_SKEW_NS} at most, and whoever plays it stops at least that much before it expires.
 */
public final class WallCredit {
    /** Each of the two wall clocks is read in whole milliseconds. */
    private static final long ROUNDING_NS = Timing.MS;

    private final PeerClock clock;
    private long mostOffsetNs = Long.MIN_VALUE;
    private long mostOffsetAtNs;
    private long doubtNs;
    private long questionNs;
    private long secondHandNs;
    private boolean compared;

    public WallCredit(PeerClock clock) {
        this.clock = clock;
    }

    /**
     * Takes an answer that the {@link PeerClock} has just taken.
     *
     * @param peerWallMs a server's wall clock at {@code peerUs}, or a little before
     * @param secondHandNs the round trip in which the neighbour got that time from a server, or 0 if it is one. That
     *     much of our round trip earns no credit: it is a client's own link, which is often lopsided
     * @param wallMs our own at {@code nowNs}, or a little after
     */
    public void onAnswer(long peerUs, long peerWallMs, long secondHandNs, long nowNs, long wallMs) {
        this.secondHandNs = secondHandNs;
        compared = clock.isKnown() && peerUs <= PeerClock.MAX_READING_US;
        if (!compared) {
            return;
        }
        long leastNs = clock.offset(nowNs);
        long atMostNs = nowNs - peerUs * 1000;
        long keptNs = mostOffsetNs + (nowNs - mostOffsetAtNs) / Timing.DRIFT_DIVISOR;
        mostOffsetNs = keptNs < leastNs ? atMostNs : Math.min(keptNs, atMostNs);
        mostOffsetAtNs = nowNs;
        doubtNs = Math.max(0, mostOffsetNs - leastNs);
        long answerMs = Math.max(Integer.MIN_VALUE, Math.min(wallMs - peerWallMs, Integer.MAX_VALUE));
        questionNs = atMostNs - leastNs - answerMs * Timing.MS - (atMostNs - leastNs) / Timing.DRIFT_DIVISOR;
    }

    /** Gives no credit until the next answer. */
    public void forget() {
        compared = false;
    }

    /** How much later than its bound a moment on the neighbour's clock may be taken to be. */
    public long creditNs() {
        return !compared || isSurelySkewed() ? 0 : Math.max(0, Math.min(questionNs - ROUNDING_NS, mostCreditNs()));
    }

    /** What it can be at most, at either end of the link. No wall clock goes into this. */
    public long mostCreditNs() {
        return (doubtNs - secondHandNs) / 2;
    }

    /** Whether the round trips prove that the wall clocks are further apart than is assumed. */
    public boolean isSurelySkewed() {
        return compared && Math.abs(skewNs()) - doubtNs / 2 - ROUNDING_NS > Timing.WALL_SKEW_NS;
    }

    /** Whether they prove that the wall clocks are as close as is assumed. Only short round trips can. */
    public boolean isSurelyInStep() {
        return compared && Math.abs(skewNs()) + doubtNs / 2 <= Timing.WALL_SKEW_NS;
    }

    /** How far the neighbour's wall clock is ahead of ours, if the link takes equally long each way. */
    public long skewNs() {
        return compared ? questionNs - doubtNs / 2 : 0;
    }
}
