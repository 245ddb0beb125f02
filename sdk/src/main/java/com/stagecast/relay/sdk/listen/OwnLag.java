package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * How long audio waits on this device before it is read. That time is no fault of a server or of the link, and no cover or repair shortens
 * it. Only fewer datagrams do. See journal/decisions/a-listener-that-is-behind.md.
 */
final class OwnLag {
    /** By then a usual bundle's successor has come too. */
    private static final long BEHIND_NS = 60 * Timing.MS;

    /** A device that has only stalled has read its backlog by then, and larger bundles would just make its frames older. */
    private static final long CATCH_UP_NS = 300 * Timing.MS;

    private static final long ASK_EVERY_NS = Timing.SECOND;
    private static final long NEVER = Long.MAX_VALUE;

    private long caughtUpNs;
    private long behindSinceNs = NEVER;
    private long askAtNs;

    void onAudio(long waitedNs, long nowNs) {
        caughtUpNs = nowNs + Math.min(waitedNs, Timing.MAX_AGE_NS);
        behindSinceNs = waitedNs > BEHIND_NS ? Math.min(behindSinceNs, nowNs) : NEVER;
    }

    /** How long an answer that has just come may go unread. */
    long ns(long nowNs) {
        return Math.max(0, caughtUpNs - nowNs);
    }

    /** Whether to send a {@link Request.Behind} now. */
    boolean tryAsk(long nowNs) {
        if (nowNs - CATCH_UP_NS < behindSinceNs || nowNs < askAtNs) {
            return false;
        }
        askAtNs = nowNs + ASK_EVERY_NS;
        return true;
    }
}
