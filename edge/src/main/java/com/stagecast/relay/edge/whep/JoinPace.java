package com.stagecast.relay.edge.whep;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Spaces joins out, so that a wave of handshakes uses only time that the seated do not need. The handshakes run on other
 * threads, but on a small machine those share the fan-out's core.
 */
final class JoinPace {
    /** Returned when the join should be refused. */
    static final long NO_TURN = -1;

    /** Allows 3 ms for a join's token, handshake and keys, and leaves half of the spare time spare. */
    private static final long COST_NS = 6 * Timing.MS;

    static final long LONGEST_WAIT_NS = 2 * Timing.SECOND;
    private static final double MAX_LOAD = 0.9;

    private final Env env;
    private final int cores;
    private long nextTurnNs;
    private long spacingNs;

    JoinPace(Env env, int cores) {
        this.env = env;
        this.cores = cores;
    }

    /** Takes a turn, and returns how long it is until then. */
    long waitNs() {
        long waitNs = Math.max(0, nextTurnNs - env.nowNs());
        double load = env.load();
        if (load > MAX_LOAD || waitNs > LONGEST_WAIT_NS) {
            return NO_TURN;
        }
        spacingNs = (long) (COST_NS / (cores - load));
        nextTurnNs = env.nowNs() + waitNs + spacingNs;
        return waitNs;
    }

    /** A turn that was taken will see no handshake. Or callers with bad tokens could use up everyone's. */
    void giveBack() {
        nextTurnNs -= spacingNs;
    }
}
