package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Chooses between a listener's server and its standby. The cell starts the standby by itself when the server dies, so the
 * listener asks only for what the cell cannot see. While both play it compares them, and the seat follows the better.
 *
 * <pre>
 *              the server fails                the standby plays
 *   TRUSTING ───────────────────▶ ASKING ◀──────────────────────▶ COMPARING ──▶ MOVING
 *      ▲  │                          │       it stops, and the      │   ▲     the standby has been
 *      │  │   the server is whole    │       server still fails     │   │     better for a trial
 *      ├──┼──────────────────────────┘                              │   │
 *      └──┼───────────── the standby stops ─────────────────────────┘   │
 *         └───────────── the standby plays unasked ─────────────────────┘
 * </pre>
 */
final class Failover {
    /** A server that only stalled is back by then, and nobody has moved for it. */
    static final long TRIAL_NS = 250 * Timing.MS;

    /** A trial is this much slower while the server still plays now and then, or while the standby is poor. */
    private static final int DOUBTFUL = 3;

    /** How often a request is repeated through a burst of loss. */
    static final long STEADILY_NS = 40 * Timing.MS;

    private static final long COVER_NS = Request.COVER_MS * Timing.MS;

    /** Leaves time to repeat a renewal that is lost. */
    private static final long RENEW_NS = COVER_NS / 3;

    private final Backoff backoff;
    private @Nullable Standby standby;
    private State state = State.TRUSTING;
    private long lookedNs;
    private long enteredNs;
    private long askAtNs;
    private long mayAskNs;
    private long answerNs;
    private boolean unsteady;
    private long askedUntilNs;
    private long leadNs;
    private int verdict;
    private long limpsUntilNs;

    enum State {
        TRUSTING,
        ASKING,
        COMPARING,
        /** The caller is to take the seat at the standby, and {@link #reset}. */
        MOVING
    }

    /** How well a server plays just now, worst first. */
    enum Grade {
        /** It has broken its promise, has no feed, or comes too late. For a standby, also that it is not playing. */
        FAILING,
        /** It has just lost a datagram, or is well behind the other. */
        FLAWED,
        WHOLE
    }

    /** The standby, as far as this class needs it. */
    interface Standby {
        void cover(Mark after);

        void rest();

        /** Whether it has played for longer than a request to rest takes, so that the request was lost. */
        boolean playsOn();

        /** For how long it must be the better. It differs between listeners, so that a crowd does not claim at once. */
        long trialNs();

        /** Whether it plays because the cell misses the server too, which leaves no doubt whose the trouble is. */
        boolean isUnasked();

        /** Whether it is busy or losing datagrams too, so that the trouble is probably not the server's. */
        boolean isPoor();
    }

    Failover(Jam jam) {
        backoff = new Backoff(jam);
    }

    State state() {
        return state;
    }

    /**
     * On a steady link a late answer means a busy standby, which is not asked again soon. On an unsteady one the silence is
     * more often the link's, and has lasted so long that its frames are not worth sending.
     */
    void describeLink(boolean isUnsteady, boolean serverIsBusy) {
        unsteady = isUnsteady;
        answerNs = serverIsBusy ? Backoff.LONGEST_NS : isUnsteady ? 0 : TRIAL_NS / 4;
    }

    /** The server was losing datagrams when it was last heard, so its silence may be more of the same. */
    void onServerLosing() {
        limpsUntilNs = lookedNs + DOUBTFUL * TRIAL_NS;
    }

    /** Starts again, with a new server or a new standby. */
    void reset() {
        mayAskNs = 0;
        backoff.reset();
        enter(State.TRUSTING);
        askedUntilNs = 0;
    }

    /**
     * Call it whenever a grade may have changed.
     *
     * @param leaving whether the server is gone for good or has asked the listener to go, so that it needs no trial
     * @return when to call again at the latest
     */
    long step(Grade server, Grade cover, boolean leaving, Standby standby, Mark played, long nowNs) {
        if (!standby.equals(this.standby)) {
            this.standby = standby;
            reset();
        }
        boolean poor = standby.isPoor() && !standby.isUnasked();
        // Where both servers lose datagrams, a run of them says nothing about which is the better.
        leadNs = poor && nowNs < limpsUntilNs
                ? 0
                : Math.max(0, leadNs + verdict * (nowNs - lookedNs) / (poor ? DOUBTFUL : 1));
        lookedNs = nowNs;
        if (state == State.COMPARING && server != Grade.FAILING && (verdict > 0 || server == Grade.FLAWED)) {
            onServerLosing();
        }
        boolean limps = nowNs < limpsUntilNs;
        long trialNs = leaving ? 0 : standby.trialNs() * (limps && !standby.isUnasked() ? DOUBTFUL : 1);
        enter(next(server, cover, leaving, trialNs));
        verdict = state == State.COMPARING ? Integer.signum(cover.compareTo(server)) : 0;
        if (verdict > 0 && standby.isUnasked()) {
            return Long.MAX_VALUE; // it plays unasked, and each of its datagrams brings another look
        } else if (state == State.ASKING || verdict > 0) {
            ask(standby, played, nowNs);
            return askAtNs;
        } else if (state != State.MOVING && (nowNs < askedUntilNs || standby.playsOn())) {
            askedUntilNs = 0;
            standby.rest();
        }
        return Long.MAX_VALUE;
    }

    private State next(Grade server, Grade cover, boolean leaving, long trialNs) {
        if (cover != Grade.FAILING) {
            return leadNs >= trialNs ? State.MOVING : State.COMPARING;
        }
        boolean stillInDoubt = state == State.ASKING && server != Grade.WHOLE;
        return leaving || server == Grade.FAILING || stillInDoubt ? State.ASKING : State.TRUSTING;
    }

    private void enter(State next) {
        if (next != state) {
            state = next;
            enteredNs = lookedNs;
            askAtNs = next == State.COMPARING ? askedUntilNs - COVER_NS + RENEW_NS : mayAskNs;
            leadNs = next == State.TRUSTING ? 0 : leadNs;
            limpsUntilNs = next == State.TRUSTING ? 0 : limpsUntilNs;
            verdict = 0;
        }
    }

    /** On a lossy link the request has to go just after a burst ends, or the wait adds to the gap. */
    private long longestWaitNs(long nowNs) {
        return answerNs == 0 && nowNs - enteredNs < COVER_NS ? STEADILY_NS : Backoff.LONGEST_NS;
    }

    private void ask(Standby standby, Mark played, long nowNs) {
        if (nowNs >= askAtNs) {
            standby.cover(unsteady ? Mark.NONE : played);
            askedUntilNs = nowNs + COVER_NS;
            mayAskNs = state == State.ASKING ? backoff.nextNs(answerNs, longestWaitNs(nowNs), nowNs) : mayAskNs;
            askAtNs = state == State.ASKING ? mayAskNs : nowNs + RENEW_NS;
        }
    }
}
