package com.stagecast.relay.media.roll;

import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Timing;

/** How much longer than usual a server asks the bridges to wait for its answers. One that is on time asks for nothing. */
public final class Patience {
    /** A failover may wait this out twice: at the bridges, and at a standby that lags too. */
    static final long MOST_NS = 100 * Timing.MS;

    /** The longest gap that a slow server is to cause, while others could play in its place. */
    private static final long GAP_NS = 250 * Timing.MS;

    /** What is left of that after the roll call, and after a standby on a middling machine has started. */
    private static final long TO_WAIT_NS = GAP_NS - Budgets.ABSENT_AFTER_NS - Budgets.ROLL_CALL_NS - 45 * Timing.MS;

    /** Stalls have a long tail: a machine that has had some will have others of this many times their length. */
    private static final int TAIL = 3;

    private Patience() {}

    /**
     * Nearly all absences of a machine that stalls are false alarms, so it is waited for. But it gets no more than its listeners
     * can bear, unless cover would only overload their standbys.
     *
     * @param lagNs how much later than usual its audio has just left
     * @param stallNs the longest delay that it has had repeatedly in the last minute
     * @param silentNs for how long its listeners may have had nothing as it answers
     */
    public static long ns(long lagNs, long stallNs, long silentNs, boolean standbysHaveTime) {
        long wantedNs = Math.max(lagNs, TAIL * stallNs - Budgets.ABSENT_AFTER_NS);
        return Math.clamp(standbysHaveTime ? Math.min(wantedNs, TO_WAIT_NS - silentNs) : lagNs, 0, MOST_NS);
    }
}
