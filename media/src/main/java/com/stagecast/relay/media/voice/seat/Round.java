package com.stagecast.relay.media.voice.seat;

import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.media.voice.credential.Credentials;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;

/** Visits every seat twice a second, a few at a time, for what concerns many at once: leases, a drain or a room's end. */
public final class Round {

    /** A drain asks this many listeners a second to move, or more if its deadline is near. */
    private static final int MOVES_PER_SECOND = 1000;

    private static final long ROUND_MS = 500;

    /** Servers that drain together take a round each over their listeners, up to this many. */
    private static final int MOST_TURNS = 10;

    /** A listener who has been asked to move for this long has found no place in the cell, not even in a reserve. */
    private static final int ROUNDS_TO_MOVE = 4;

    /** A second and a half, which is longer than a feed seems alive, or the registry in touch, after a cut. */
    private static final int ROUNDS_TO_KNOW_OF_REMOVALS = 4;

    /** When a standby is lost. It takes a few milliseconds, and the rest have their turn within the round. */
    private static final int MOST_VISITED_AT_ONCE = 20_000;

    private final Env env;
    private final Seats seats;
    private final Rules rules;
    private final Rota<Seat> round;
    private long movesLeft;
    private int roundsToCheckRemovals;

    public Round(Env env, Seats seats, Rules rules) {
        this.env = env;
        this.seats = seats;
        this.rules = rules;
        round = seats.table.round;
    }

    public void onChange(CatalogFeed.Change change) {
        if (change.entry() == null) {
            roundsToCheckRemovals = 2; // the rest of this round, and a whole one
        } else if (change.entry() instanceof RemovedParticipant removed) {
            seats.onRemoved(removed);
        }
    }

    /** Visits the next few seats. It is called every {@link Pace#STEP_NS}. */
    public void step(long nowNs) {
        if (seats.standbys().step()) {
            round.stream()
                    .limit(MOST_VISITED_AT_ONCE)
                    .filter(seat -> seat.state() == Seat.State.SEATED)
                    .forEach(seat -> seat.tend(nowNs));
        }
        if (round.isAtStart()) {
            roundsToCheckRemovals = Math.max(-1, roundsToCheckRemovals - 1);
        }
        long drainByMs = rules.drainByMs();
        long leftMs = drainByMs == 0 ? Long.MAX_VALUE : drainByMs - env.wallMs();
        movesLeft =
                Math.max(MOVES_PER_SECOND, 4000L * round.size() / Math.max(1, leftMs)) * Pace.STEP_NS / Timing.SECOND;
        long drainedMs = rules.drainedForMs();
        round.step(seat -> {
            if (seat.state() == Seat.State.SEATED || seat.state() == Seat.State.STANDING_BY) {
                visit(seat, leftMs <= 0, nowNs);
            }
            if (seat.state() == Seat.State.SEATED && (movesLeft > 0 || seat.roundsAsked > 0)) {
                askToMoveIfNeeded(seat, drainByMs != 0 && isDue(seat, drainedMs, leftMs), drainedMs >= leftMs);
            }
            return seat.state() != Seat.State.CLOSED;
        });
    }

    /**
     * The moves from many servers would fall on the few that stay all at once, and hold up their audio. So for the first third
     * of such a drain, a listener waits for its turn, and for a standby that stays and has time.
     */
    private boolean isDue(Seat seat, long drainedMs, long leftMs) {
        int turns = Math.min(MOST_TURNS, seats.standbys().draining());
        return turns <= 1
                || seat.roundsAsked > 0
                || 2 * drainedMs >= leftMs
                || (drainedMs >= Math.floorMod(seat.participant.hashCode(), turns) * ROUND_MS
                        && (seat.claim == null || !seats.standbys().shouldWait(seat.claim)));
    }

    private void askToMoveIfNeeded(Seat seat, boolean isDue, boolean isHalfOver) {
        boolean leaveCell = rules.mustLeaveCell(seat.audience.room)
                || (isHalfOver
                        && seat.roundsAsked == ROUNDS_TO_MOVE
                        && !seats.standbys().haveSeats()
                        && rules.mayLeaveCell(seat.audience.room));
        boolean asks = leaveCell || isDue;
        // Asking again is free, or those who cannot move would keep the rest from being asked.
        movesLeft -= asks && seat.roundsAsked == 0 ? 1 : 0;
        seat.roundsAsked = (byte) (asks ? Math.min(ROUNDS_TO_MOVE, seat.roundsAsked + 1) : 0);
        if (leaveCell && rules.isCapped(seat.audience.room)) {
            seat.renewForMove();
        }
        if (asks) {
            seat.askToMove(leaveCell);
        }
    }

    private void visit(Seat seat, boolean drainIsOver, long nowNs) {
        if (seat.audience.ended) {
            seats.close(seat, Reason.ROOM_ENDED);
        } else if (roundsToCheckRemovals >= 0 && rules.isRemoved(seat.pass())) {
            seats.close(seat, Reason.REMOVED);
        } else if (seat.state() == Seat.State.STANDING_BY && Credentials.hasLapsed(seat.renewedNs, nowNs)) {
            seats.close(seat, Reason.TOKEN_EXPIRED);
        } else if (rules.isFenced(seat.audience.room)) {
            seats.close(seat, Reason.WRONG_SERVER);
        } else if (drainIsOver) {
            seats.close(seat, Reason.DRAINING);
        } else {
            tightenDate(seat);
            seat.tend(nowNs);
            if (seat.state() == Seat.State.STANDING_BY && !seat.onRoundAsStandby()) {
                seats.close(seat, Reason.TOKEN_EXPIRED);
            } else if (seat.state() == Seat.State.STANDING_BY) {
                seats.listWhilePlaying(seat, nowNs);
            } else if (seat.state() == Seat.State.SEATED) {
                seats.survey.visit(seat, nowNs);
                seat.roundsUnproven = (byte) Math.max(0, seat.roundsUnproven - 1);
            }
        }
    }

    private void tightenDate(Seat seat) {
        if (seat.roundsFed < ROUNDS_TO_KNOW_OF_REMOVALS) {
            boolean isInformed = rules.isUpToDate() && seats.audiences.isFeedAlive(seat.audience.room);
            seat.roundsFed = (byte) (isInformed ? seat.roundsFed + 1 : 0);
            if (seat.roundsFed == ROUNDS_TO_KNOW_OF_REMOVALS) {
                seat.issuedAtMs = rules.strictDateOf(seat.pass());
            }
        }
    }
}
