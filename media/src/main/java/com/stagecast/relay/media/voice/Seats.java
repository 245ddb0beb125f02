package com.stagecast.relay.media.voice;

import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.directory.Seat.At;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.media.roster.Roster;
import com.stagecast.relay.media.roster.Standbys;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Every seat of this server, and each step in a seat's life, in constant time. What concerns many seats at once, such as
 * leases, a drain or a room's end, is found by a round that visits a few of them at a time.
 */
final class Seats {
    static final long STEP_NS = 20 * Timing.MS;

    private static final int STEPS_PER_ROUND = 25;

    /** A drain asks this many listeners a second to move, or more if its deadline is near. */
    private static final int MOVES_PER_SECOND = 1000;

    /** Two seconds, by which time a failover has taken the seat. */
    private static final int ROUNDS_TO_LIST_A_STANDBY = 4;

    /** A second and a half, which is longer than a feed seems alive, or the registry in touch, after a cut. */
    private static final int ROUNDS_TO_KNOW_OF_REMOVALS = 4;

    final Audiences audiences;
    final Renewals renewals;

    private final Env env;
    private final Roster roster;
    private final DeadAir deadAir;
    private final Rules rules;
    private final Queue<Seat> round = new ArrayDeque<>(); // closed seats drop out when their turn comes
    private final Set<Seat> bidders = new LinkedHashSet<>(); // acknowledged, and not yet taken up
    private final int[] counts = new int[Seat.State.CLOSED.ordinal()];
    private final Counter[] byState = new Counter[Seat.State.CLOSED.ordinal()];
    private int reporters;
    private int strained;
    private int leftInRound;
    private int stepsLeft;
    private int roundsToCheckRemovals;

    Seats(Env env, Audiences audiences, Roster roster, Rules rules, Renewals renewals) {
        this.renewals = renewals;
        this.env = env;
        this.audiences = audiences;
        this.roster = roster;
        this.rules = rules;
        roster.setOnUnheld(this::onUnheld);
        deadAir = new DeadAir(env.counters(), audiences, roster.peers());
        byState[Seat.State.JOINING.ordinal()] = env.counters().get("joining");
        byState[Seat.State.SEATED.ordinal()] = env.counters().get("listeners");
        byState[Seat.State.STANDING_BY.ordinal()] = env.counters().get("standbys");
    }

    int count(Seat.State state) {
        return counts[state.ordinal()];
    }

    /** How many of the seated can tell the {@link Panel} of their queue. An edge's listeners cannot. */
    int reporters() {
        return reporters;
    }

    /** How many of an edge's seated listeners are known to get their audio late or not at all. */
    int strained() {
        return strained;
    }

    void setStrained(LocalSeat seat, boolean isStrained) {
        if (seat.state() == Seat.State.SEATED) {
            strained += Boolean.compare(isStrained, seat.strained) * weight(seat);
        }
        seat.strained = isStrained;
    }

    Standbys standbys() {
        return roster.standbys();
    }

    boolean isEmpty() {
        return round.isEmpty();
    }

    boolean isFull() {
        return count(Seat.State.SEATED) + count(Seat.State.JOINING)
                >= roster.peers().seatsForNewcomers();
    }

    boolean isFullOfStandbys() {
        return count(Seat.State.STANDING_BY) >= roster.peers().mostStandbys();
    }

    void reserve(Seat seat) {
        setState(seat, Seat.State.JOINING);
        round.add(seat);
    }

    void commit(Seat seat, Receipt receipt) {
        seat.generation = receipt.generation();
        Reason objection = rules.objection(seat.pass());
        if (objection != null) {
            // It was never in that room, and another may have the name by now.
            close(seat, objection == Reason.ROOM_ENDED ? Reason.UNAVAILABLE : objection);
        } else {
            bidders.add(seat);
            setState(seat, Seat.State.SEATED);
            env.counters().get("joins_total").add(weight(seat));
            seat.onJoined(receipt);
        }
    }

    /**
     * The listener has answered the acknowledgement of its join. Only now does that replace the participant's other sessions:
     * until then its client may have given it up, or have been gone before the request arrived.
     */
    void takeUp(Seat seat) {
        if (bidders.remove(seat) && list(seat)) {
            roster.takeUp(Objects.requireNonNull(seat.claim));
        }
    }

    boolean isTakenUp(Seat seat) {
        return seat.state() == Seat.State.SEATED && !bidders.contains(seat);
    }

    /** Opens a seat for a pass that was committed earlier, and says whether it is still the participant's newest. */
    boolean standBy(Seat seat) {
        setState(seat, Seat.State.STANDING_BY);
        round.add(seat);
        Seat former = seat.audience.seats.get(seat.participant);
        if (former != null && former.claim != null && former.generation == seat.generation) {
            claimAsStandby(seat); // It has dialled its own server again, and stays listed meanwhile.
        }
        return list(seat);
    }

    /** Seats a standby at once, however many sit here: its place was reserved, above the seats. */
    void takeOver(Seat seat) {
        unclaim(seat);
        seat.claim = roster.resume(seat.audience.room, seat.participant, seat.generation, seat);
        setState(seat, Seat.State.SEATED);
        env.counters().get("takeovers_total").add(weight(seat));
    }

    /** A listener has had its standby send it audio, and may have no seat by which it is listed. */
    void onCover(Seat seat) {
        if (seat.state() == Seat.State.STANDING_BY && seat.claim == null) {
            roster.checkCover(seat.pass().assignment());
        } else if (seat.state() == Seat.State.STANDING_BY) {
            seat.roundsPlayed = ROUNDS_TO_LIST_A_STANDBY;
        }
    }

    /** Frees all that a seat holds. The reason is null if its listener has gone, and need not be told. */
    void close(Seat seat, @Nullable Reason reason) {
        if (seat.state() == Seat.State.CLOSED) {
            return;
        }
        if (reason != null) {
            count(seat.state() == Seat.State.JOINING ? "refused_total:" : "ended_total:", reason);
        }
        if (reason == Reason.REPLACED && seat.state() == Seat.State.SEATED) {
            renewals.replacements.add(seat.pass());
        }
        setState(seat, Seat.State.CLOSED);
        if (seat.claim != null && (reason == null || reason == Reason.DRAINING)) {
            roster.leave(seat.claim);
            seat.claim = null;
        }
        unclaim(seat);
        bidders.remove(seat);
        seat.audience.seats.remove(seat);
        audiences.release(seat.audience);
        seat.onClosed(reason);
    }

    void count(String prefix, Reason reason) {
        env.counters().get(prefix + reason.name().toLowerCase(Locale.ROOT)).increment();
    }

    void onChange(CatalogFeed.Change change) {
        if (change.entry() == null) {
            roundsToCheckRemovals = 2; // the rest of this round, and a whole one
        } else if (change.entry() instanceof RemovedParticipant removed) {
            Audience audience = audiences.find(removed.room());
            Seat seat = audience == null ? null : audience.seats.get(removed.participant());
            if (seat != null && rules.isRemoved(seat.pass())) {
                close(seat, Reason.REMOVED);
            }
            bidders.stream()
                    .filter(bidder ->
                            bidder.participant.equals(removed.participant()) && rules.isRemoved(bidder.pass()))
                    .toList()
                    .forEach(bidder -> close(bidder, Reason.REMOVED));
        }
    }

    /** Visits the next few seats. It is called every {@link #STEP_NS}. */
    void step(long nowNs) {
        deadAir.step(nowNs);
        if (roster.standbys().step()) {
            round.stream().filter(seat -> seat.state() == Seat.State.SEATED).forEach(seat -> seat.tend(nowNs));
        }
        if (stepsLeft == 0) {
            stepsLeft = STEPS_PER_ROUND;
            leftInRound = round.size();
            roundsToCheckRemovals = Math.max(-1, roundsToCheckRemovals - 1);
        }
        int visits = Math.ceilDiv(leftInRound, stepsLeft--);
        leftInRound -= visits;
        long drainByMs = rules.drainByMs();
        long leftMs = drainByMs == 0 ? Long.MAX_VALUE : drainByMs - env.wallMs();
        long moves = Math.max(MOVES_PER_SECOND, 4000L * round.size() / Math.max(1, leftMs)) * STEP_NS / Timing.SECOND;
        for (; visits > 0; visits--) {
            Seat seat = round.remove();
            if (seat.state() == Seat.State.SEATED || seat.state() == Seat.State.STANDING_BY) {
                visit(seat, leftMs <= 0, nowNs);
            }
            if (seat.state() == Seat.State.SEATED && (moves > 0 || seat.wasAskedToMove)) {
                boolean leaveCell = rules.mustLeaveCell(seat.audience.room);
                boolean asks = leaveCell || drainByMs != 0;
                // Asking again is free, or those who cannot move would keep the rest from being asked.
                moves -= asks && !seat.wasAskedToMove ? 1 : 0;
                seat.wasAskedToMove = asks;
                if (asks) {
                    seat.askToMove(leaveCell);
                }
            }
            if (seat.state() != Seat.State.CLOSED) {
                round.add(seat);
            }
        }
    }

    private void visit(Seat seat, boolean drainIsOver, long nowNs) {
        if (seat.audience.ended) {
            close(seat, Reason.ROOM_ENDED);
        } else if (roundsToCheckRemovals >= 0 && rules.isRemoved(seat.pass())) {
            close(seat, Reason.REMOVED);
        } else if (seat.state() == Seat.State.STANDING_BY && Renewals.hasLapsed(seat.renewedNs, nowNs)) {
            close(seat, Reason.TOKEN_EXPIRED);
        } else if (drainIsOver) {
            close(seat, Reason.DRAINING);
        } else {
            tightenDate(seat);
            seat.tend(nowNs);
            if (seat.state() == Seat.State.STANDING_BY) {
                listWhilePlaying(seat, nowNs);
            }
        }
    }

    private void tightenDate(Seat seat) {
        if (seat.roundsFed < ROUNDS_TO_KNOW_OF_REMOVALS) {
            boolean isInformed = rules.isUpToDate() && audiences.isFeedAlive(seat.audience.room);
            seat.roundsFed = (byte) (isInformed ? seat.roundsFed + 1 : 0);
            if (seat.roundsFed == ROUNDS_TO_KNOW_OF_REMOVALS) {
                seat.issuedAtMs = rules.strictDateOf(seat.pass());
            }
        }
    }

    /** A client may give up its seat and go on hearing from here. A passing cover is not worth the directory's time. */
    private void listWhilePlaying(Seat seat, long nowNs) {
        seat.roundsPlayed = (byte) Math.clamp(seat.roundsPlayed + (seat.plays() ? 1 : -1), 0, ROUNDS_TO_LIST_A_STANDBY);
        if (seat.roundsPlayed == ROUNDS_TO_LIST_A_STANDBY && seat.claim == null && seat.isHeard(nowNs)) {
            claimAsStandby(seat);
        } else if (seat.roundsPlayed == 0) {
            unclaim(seat);
        }
    }

    private void onUnheld(At covered) {
        Audience audience = audiences.find(covered.seat().room());
        Seat seat = audience == null ? null : audience.seats.get(covered.seat().participant());
        if (seat != null && seat.claim == null && seat.generation == covered.generation()) {
            claimAsStandby(seat);
        }
    }

    private void claimAsStandby(Seat seat) {
        seat.roundsPlayed = ROUNDS_TO_LIST_A_STANDBY;
        seat.claim = roster.cover(seat.audience.room, seat.participant, seat.generation, seat);
    }

    private void unclaim(Seat seat) {
        if (seat.claim != null) {
            roster.release(seat.claim);
            seat.claim = null;
        }
    }

    /** Makes this the participant's one seat here, unless a later join already holds that. */
    private boolean list(Seat seat) {
        Seat other = seat.audience.seats.get(seat.participant);
        if (other != null && other.generation > seat.generation) {
            close(seat, Reason.REPLACED);
            return false;
        }
        if (other != null && other.generation < seat.generation) {
            close(other, Reason.REPLACED);
        } else if (other != null) { // the same listener, which has given one of the two sessions up
            other.onRedialled();
            close(other, null);
        }
        seat.audience.seats.put(seat);
        return true;
    }

    /** A canary takes no seat from a listener, and is not counted as one. */
    private static int weight(Seat seat) {
        return seat.pass().isCanary() ? 0 : 1;
    }

    private void setState(Seat seat, Seat.State state) {
        if (seat.state() != Seat.State.CLOSED) {
            add(seat, seat.state(), -weight(seat));
        }
        if (state != Seat.State.CLOSED) {
            add(seat, state, weight(seat));
        }
        seat.setState(state);
    }

    private void add(Seat seat, Seat.State state, int change) {
        reporters += state == Seat.State.SEATED && seat instanceof RemoteSeat ? change : 0;
        strained += state == Seat.State.SEATED && seat instanceof LocalSeat local && local.strained ? change : 0;
        counts[state.ordinal()] += change;
        byState[state.ordinal()].add(change);
    }
}
