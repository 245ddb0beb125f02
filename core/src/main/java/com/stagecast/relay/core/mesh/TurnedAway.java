package com.stagecast.relay.core.mesh;

import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * When each handshake that was told to wait may go on. A slow answer draws repeats of its question, and if each took a turn
 * of its own, a line would seem three times as long as it is. The table is fixed, and forgets whoever is in the way.
 */
final class TurnedAway {
    private static final int SLOTS = 1 << 14;

    /** A client that is this early has waited its turn by its own clock. */
    private static final long SLACK_NS = 20 * Timing.MS;

    private long[] idsAndTimes = {};

    void add(long id, long untilNs) {
        if (idsAndTimes.length == 0) {
            idsAndTimes = new long[2 * SLOTS];
        }
        idsAndTimes[index(id)] = id;
        idsAndTimes[index(id) + 1] = untilNs;
    }

    /** How much of its wait is left, or 0. */
    long leftNs(long id, long nowNs) {
        boolean known = idsAndTimes.length > 0 && idsAndTimes[index(id)] == id;
        long leftNs = known ? idsAndTimes[index(id) + 1] - nowNs : 0;
        return leftNs > SLACK_NS ? leftNs : 0;
    }

    private static int index(long id) {
        return 2 * (int) (HashCommon.mix(id) & (SLOTS - 1));
    }
}
