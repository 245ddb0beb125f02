package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Chooses the copies that a listener wants sent unasked, on a link too long or too lossy for asking. It takes as few as the
 * measured loss needs, as late as is still of use, since a copy right behind its frame dies in the same burst.
 */
final class Repeats {
    /** On a shorter link than this, frames that are too old to ask for mean a slow device, which repeats would swamp. */
    static final long NEAR_RTT_NS = 70 * Timing.MS;

    /** The share of frames that may be lost with all their copies. */
    private static final double BEARABLE_LOSS = 0.002;

    /** The loss is a mean over about this many frames, and the time left over about this many datagrams. */
    private static final int LOSS_FRAMES = 500;

    private static final int TIME_DATAGRAMS = 16;

    /** Requests bring back nine in ten of the frames that are lost in bursts. */
    private static final double LEFT_BY_ASKING = 0.1;

    /** How far behind their frames a player's copies come. With FEC, that mends a burst of 80 ms. */
    static final long CLOSE_LAG_NS = 60 * Timing.MS;

    private FrameUse use = FrameUse.KEPT;
    private long bundleNs;
    private double lostShare;
    private long leftNs;
    private long frameNs = 1;
    private long rttNs;

    FrameUse use() {
        return use;
    }

    void setUse(FrameUse newUse) {
        use = newUse;
    }

    /** Counts the frames that a server sent in their turn. A long run of losses is an outage, which no copy outlasts. */
    void count(long came, long missed) {
        long lost = Math.min(missed, Request.LONGEST_LAG);
        lostShare += (lost - lostShare * (came + lost)) / LOSS_FRAMES;
    }

    /** The oldest new frame of a datagram could have come this much later, and may have been held this long for its bundle. */
    void onFrame(long itsLeftNs, long heldNs, int durationUs, long bestRttNs) {
        leftNs = rttNs == 0 ? itsLeftNs : leftNs + (itsLeftNs - leftNs) / TIME_DATAGRAMS;
        frameNs = Math.max(1, durationUs * 1000L);
        rttNs = bestRttNs;
        bundleNs = heldNs;
    }

    /** As in {@link Request.Ping#repeats}: the copies are spread evenly over the time that a frame has left. */
    int lags() {
        if (lostShare <= BEARABLE_LOSS || isTooNear() || isAskingEnough()) {
            return 0;
        }
        long withinNs = use == FrameUse.KEPT ? leftNs : Math.min(leftNs, CLOSE_LAG_NS + bundleNs);
        int longest = (int) Math.max(1, Math.min(Request.LONGEST_LAG, withinNs / frameNs));
        int copies = 0;
        for (double lost = lostShare; lost > BEARABLE_LOSS && copies < longest; lost *= lostShare) {
            copies++;
        }
        int lags = 0;
        for (int copy = 0; copy < copies; copy++) {
            lags |= 1 << (longest - 1 - copy * longest / copies);
        }
        return lags;
    }

    /** A player takes copies on a near link too, for they come sooner than an answer, unless its frames show a slow device. */
    private boolean isTooNear() {
        return rttNs <= NEAR_RTT_NS && (use == FrameUse.KEPT || leftNs < rttNs * 3 / 2);
    }

    /** The second request goes half a round trip after the first, and its answer takes a whole one. */
    private boolean isAskingEnough() {
        return leftNs >= rttNs * 3 / 2 && lostShare * LEFT_BY_ASKING <= BEARABLE_LOSS;
    }
}
