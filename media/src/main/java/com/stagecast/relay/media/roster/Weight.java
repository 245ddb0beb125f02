package com.stagecast.relay.media.roster;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.Arrays;

/**
 * What share of its usual listeners a server should have, as their server and as their standby. It follows the server's lateness
 * against the median of the rest of its cell. So about half of a cell always has its full weight, and all of it if all are slow.
 */
final class Weight {
    static final int FULL = 100;

    /** A server that is no later than this is waited for, and nobody misses a frame. */
    private static final long HARMLESS_NS = 40 * Timing.MS;

    /** The roll call waits for a server that is no later than this, and its listeners gain less by a move than they risk by filling others. */
    private static final long BEARABLE_NS = 100 * Timing.MS;

    /** From this multiple of the cell's lateness the weight falls, and at twice the multiple it is 0. */
    private static final double SLOWER = 1.5;

    /** Trouble that the whole cell shares shows in its servers' lateness a second or two apart. */
    private static final long FALL_NS = 3 * Timing.SECOND;

    /** Some servers are only late under load, so they get it back little by little. */
    private static final long RECOVERY_NS = 30 * Timing.SECOND;

    private double share = 1;
    private double deserved = 1;
    private boolean isBearable = true;
    private boolean keepsUp = true;
    private long updatedNs;

    int percent() {
        return (int) (FULL * share);
    }

    /** Whether so many listeners are too many to keep. Moving one has a cost, so a server keeps twice what it would be given. */
    boolean isExceededBy(int listeners, double usual) {
        double kept = 2 * Math.max(share, deserved);
        return !isBearable && kept < 1 && listeners > kept * usual;
    }

    /** The share of its seats to offer, since doors ignore weights in a rush. One that has been slow takes its part while it keeps up. */
    double inRush() {
        return keepsUp ? 1 : share;
    }

    /** Takes this server's longest delay of the last moments. */
    void setRecentDelay(long ns) {
        keepsUp = ns <= BEARABLE_NS;
    }

    /** Takes the lateness of this server and of the others. It sorts the array. */
    void update(long ownNs, long[] othersNs, long nowNs) {
        isBearable = ownNs <= BEARABLE_NS;
        Arrays.sort(othersNs);
        long cellNs = othersNs.length == 0 ? ownNs : othersNs[othersNs.length / 2];
        deserved = Math.clamp(2 - ownNs / Math.max(HARMLESS_NS, SLOWER * cellNs), 0, 1);
        double elapsedNs = Math.min(nowNs - updatedNs, Timing.SECOND);
        share = Math.clamp(deserved, share - elapsedNs / FALL_NS, share + elapsedNs / RECOVERY_NS);
        updatedNs = nowNs;
    }
}
