package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Mark;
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

    final Trial trial = new Trial();
    final Covers covers;

    private @Nullable Standby standby;
    private State state = State.TRUSTING;
    private long enteredNs;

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
        covers = new Covers(jam);
    }

    State state() {
        return state;
    }

    /** Starts again, with a new server or a new standby. */
    void reset() {
        covers.reset();
        enter(State.TRUSTING, 0);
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
        trial.advance(standby, nowNs);
        if (state == State.COMPARING && server != Grade.FAILING && (trial.favoursStandby() || server == Grade.FLAWED)) {
            trial.onServerLosing();
        }
        enter(next(server, cover, leaving, trial.isWonBy(standby)), nowNs);
        trial.setVerdict(state == State.COMPARING ? Integer.signum(cover.compareTo(server)) : 0);
        if (state == State.ASKING) {
            return covers.ask(standby, played, enteredNs, nowNs);
        } else if (trial.favoursStandby()) {
            // Each datagram of one that plays unasked brings another look.
            return standby.isUnasked() ? Long.MAX_VALUE : covers.renew(standby, played, nowNs);
        } else if (state != State.MOVING) {
            covers.end(standby, nowNs);
        }
        return Long.MAX_VALUE;
    }

    private State next(Grade server, Grade cover, boolean leaving, boolean trialIsWon) {
        if (cover != Grade.FAILING) {
            return leaving || trialIsWon ? State.MOVING : State.COMPARING;
        }
        boolean stillInDoubt = state == State.ASKING && server != Grade.WHOLE;
        return leaving || server == Grade.FAILING || stillInDoubt ? State.ASKING : State.TRUSTING;
    }

    private void enter(State next, long nowNs) {
        if (next != state) {
            state = next;
            enteredNs = nowNs;
            if (next == State.TRUSTING) {
                trial.forget();
            }
        }
    }
}
