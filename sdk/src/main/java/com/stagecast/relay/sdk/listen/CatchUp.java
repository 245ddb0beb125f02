package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Asks the standby, once in each long wait, for all that follows the last frame played. A server on a slow machine keeps a listener
 * waiting in ways that start no cover: it sends old datagrams, says that it is busy, or is asked for a repair and does not answer. See
 * journal/decisions/the-last-gaps-on-slow-machines.md.
 */
final class CatchUp {
    /** When the answer is due. That leaves 250 ms enough for a standby that is late too. */
    private static final long ANSWERED_BY_NS = 170 * Timing.MS;

    /** A frame, and what a datagram may be late by on a clean link. */
    private static final long BEYOND_HOLD_NS = 45 * Timing.MS;

    private static final long NEVER = Long.MAX_VALUE;

    private long sinceNs = NEVER;
    private long leastWaitNs;

    void onPlayed(long nowNs) {
        sinceNs = nowNs;
        leastWaitNs = 0;
    }

    /** A beacon has shown that nothing is missing, and has promised the next within so long. */
    void onNothingMissing(long promiseNs, long nowNs) {
        sinceNs = nowNs;
        leastWaitNs = promiseNs;
    }

    /** A far link has no time for this, and has {@link Warnings} and {@link Repeats} instead. */
    long dueNs(Line server, Line standby) {
        long rttNs = standby.clock.bestRttNs();
        if (sinceNs == NEVER || standby.keys() == null || rttNs > Repeats.NEAR_RTT_NS || server.heard.isOverloaded()) {
            return NEVER;
        }
        long leastNs = Math.max(leastWaitNs, server.heard.holdNs()) + BEYOND_HOLD_NS;
        return sinceNs + Math.max(leastNs, ANSWERED_BY_NS - rttNs);
    }

    /** Returns when to call again. */
    long step(Line server, Line standby, Gate gate, long nowNs) {
        if (nowNs >= dueNs(server, standby)) {
            sinceNs = NEVER;
            // A cell that is short of CPU or of bandwidth has no help to give, and each request would take more of
            // those.
            boolean isCellFull = gate.isJammed() || server.heard.isTight() || server.heard.staysBusy(nowNs);
            if (!isCellFull && !gate.mark().equals(Mark.NONE)) {
                standby.send(new Request.Resend(gate.mark(), Mark.LAST));
            }
        }
        return dueNs(server, standby);
    }
}
