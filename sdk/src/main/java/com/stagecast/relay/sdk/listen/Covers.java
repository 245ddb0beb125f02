package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Timing;

/** Times a listener's requests for cover: repeated until the standby plays, renewed while it does, and ended. */
final class Covers {
    /** How often a request is repeated through a burst of loss. */
    static final long STEADILY_NS = 40 * Timing.MS;

    private static final long COVER_NS = Request.COVER_MS * Timing.MS;

    /** Leaves time to repeat a renewal that is lost. */
    private static final long RENEW_NS = COVER_NS / 3;

    private final Backoff backoff;
    private long askedNs = Long.MIN_VALUE;
    private long repeatAtNs;
    private boolean unsteady;
    private boolean serverIsBusy;

    Covers(Jam jam) {
        backoff = new Backoff(jam);
    }

    void describeLink(boolean isUnsteady, boolean isServerBusy) {
        unsteady = isUnsteady;
        serverIsBusy = isServerBusy;
    }

    void reset() {
        backoff.reset();
        askedNs = Long.MIN_VALUE;
        repeatAtNs = 0;
    }

    /** For a standby that has not played since the given time. Returns when to call again. */
    long ask(Failover.Standby standby, Mark played, long sinceNs, long nowNs) {
        if (nowNs >= repeatAtNs) {
            send(standby, played, nowNs);
            // On a lossy link the request has to go just after a burst ends, or the wait adds to the gap.
            boolean steadily = unsteady && !serverIsBusy && nowNs - sinceNs < COVER_NS;
            long atLeastNs = serverIsBusy ? Backoff.LONGEST_NS : unsteady ? 0 : Budgets.COVER_AGAIN_NS;
            repeatAtNs = backoff.nextNs(atLeastNs, steadily ? STEADILY_NS : Backoff.LONGEST_NS, nowNs);
        }
        return repeatAtNs;
    }

    /** For one that plays. Returns when to call again. */
    long renew(Failover.Standby standby, Mark played, long nowNs) {
        if (nowNs >= askedNs + RENEW_NS) {
            send(standby, played, nowNs);
        }
        return askedNs + RENEW_NS;
    }

    void end(Failover.Standby standby, long nowNs) {
        if (nowNs < askedNs + COVER_NS || standby.playsOn()) {
            askedNs = Long.MIN_VALUE;
            standby.rest();
        }
    }

    /** On an unsteady link the silence has lasted so long that its frames are not worth sending. */
    private void send(Failover.Standby standby, Mark played, long nowNs) {
        standby.cover(unsteady ? Mark.NONE : played);
        askedNs = nowNs;
    }
}
