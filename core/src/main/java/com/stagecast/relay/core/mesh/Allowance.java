package com.stagecast.relay.core.mesh;

import com.stagecast.relay.protocol.wire.Timing;

/** How many messages one link from a cell may bring to a broker or the registry. */
final class Allowance {
    /** A bridge with 10,000 rooms sends under 100 a second, and a room server in a stampede about 3,000. */
    private static final long COST_NS = Timing.SECOND / 5000;

    private static final long BURST_NS = Timing.SECOND;

    private long spentUntilNs;

    boolean isSpent(long nowNs) {
        return spentUntilNs > nowNs + BURST_NS;
    }

    void spend(long nowNs) {
        spentUntilNs = Math.max(spentUntilNs, nowNs) + COST_NS;
    }
}
