package com.stagecast.relay.media.voice.seat;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.directory.Seat.At;
import com.stagecast.relay.core.directory.Seat.Cap;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.reactions.ServerReactions;
import com.stagecast.relay.media.roster.Roster;
import com.stagecast.relay.media.roster.Standbys;
import com.stagecast.relay.media.voice.credential.Credentials;
import com.stagecast.relay.media.voice.credential.Pass;
import com.stagecast.relay.media.voice.room.Audience;
import com.stagecast.relay.media.voice.room.Audiences;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reason;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Each step in a seat's life, from its reservation to its end, in constant time. */
public final class Seats implements Seat.Owner {

    /** Two seconds, by which time a failover has taken the seat. */
    private static final int ROUNDS_TO_LIST_A_STANDBY = 4;

    public final Audiences audiences;
    public final SeatTable table;
    public final Credentials credentials;
    public final Renewals renewals;
    public final Survey survey;
    public final SeatSignals signals;

    private final Env env;
    private final Roster roster;
    private final Rules rules;
    private final Set<Seat> notTakenUp = new LinkedHashSet<>(); // acknowledged joins

    public Seats(
            Env env,
            Mesh mesh,
            ServerReactions reactions,
            Audiences audiences,
            Roster roster,
            Rules rules,
            Credentials credentials) {
        this.env = env;
        this.audiences = audiences;
        this.roster = roster;
        this.rules = rules;
        this.credentials = credentials;
        table = new SeatTable(env.counters());
        renewals = new Renewals(env, credentials);
        survey = new Survey(env, table, audiences);
        signals = new SeatSignals(env, mesh, roster, table, reactions);
        roster.setOnUnheld(this::onUnheld);
        credentials.replacements.watch(this::onReplacedElsewhere);
    }

    @Override
    public Audience acquire(long room) {
        return audiences.acquire(room);
    }

    @Override
    public Receipt.Stamp stamp(long token) {
        return credentials.receipts.stamp(token);
    }

    public Floor floorOf(long room) {
        return rules.floorOf(room);
    }

    public Standbys standbys() {
        return roster.standbys();
    }

    /** How many more the cell can have here. It is below 0 while there are listeners in the reserve. */
    public int free() {
        return roster.peers().seatsNotOwed() - roster.peers().seatsTaken();
    }

    /**
     * A cell that has lost more than one machine needs more than the reserve, and gets up to as much again while the server has the time.
     * A join that is under way will mostly end a seat here, so the two are bounded apart.
     */
    public boolean isFullOfRestores() {
        long most = (roster.peers().hasTimeForMore() ? 2L : 1L) * roster.peers().seatsWithReserve();
        return table.count(Seat.State.SEATED) - notTakenUp.size() > most
                || table.count(Seat.State.JOINING) + notTakenUp.size() >= most;
    }

    public boolean isFullOfStandbys() {
        return table.count(Seat.State.STANDING_BY) >= roster.peers().mostStandbys();
    }

    public void reserve(Seat seat) {
        table.setState(seat, Seat.State.JOINING);
        table.round.add(seat);
    }

    @Override
    public void commit(Seat seat, Receipt receipt) {
        seat.generation = receipt.generation();
        Reason objection = rules.objection(seat.pass());
        if (objection != null) {
            // It was never in that room, and another may have the name by now.
            close(seat, objection == Reason.ROOM_ENDED ? Reason.UNAVAILABLE : objection);
        } else {
            if (seat.claim != null && seat.claim.outgrowsItsDevice()) {
                credentials.replacements.addOutgrown(seat.pass().assignment());
            }
            notTakenUp.add(seat);
            table.setState(seat, Seat.State.SEATED);
            env.counters().get("joins_total").add(SeatTable.weight(seat));
            seat.onJoined(receipt);
        }
    }

    /**
     * The listener has answered the acknowledgement of its join. Only now does that replace the participant's other sessions:
     * until then its client may have given it up, or have been gone before the request arrived.
     */
    public void takeUp(Seat seat) {
        if (notTakenUp.remove(seat) && list(seat)) {
            roster.takeUp(Objects.requireNonNull(seat.claim));
        }
    }

    /** Opens a seat for a pass that was committed earlier, and says whether it is still the participant's newest. */
    public boolean standBy(Seat seat) {
        table.setState(seat, Seat.State.STANDING_BY);
        table.round.add(seat);
        Seat former = table.find(seat.audience.room, seat.participant);
        if (former != null && former.claim != null && former.generation == seat.generation) {
            claimAsStandby(seat); // It has dialled its own server again, and stays listed meanwhile.
        }
        return list(seat);
    }

    /** A ticket lasts for minutes, but a capped room gives a seat away seconds after its listener has gone. */
    public boolean mayHaveLostSeat(Credentials.Shown shown) {
        Pass pass = shown.pass();
        return rules.isCapped(pass.room()) && !pass.isCanary() && env.nowNs() - shown.renewedNs() >= Cap.HELD_FOR_NS;
    }

    /** Seats a standby at once, however many sit here: its place was reserved, above the seats. */
    public void takeOver(Seat seat) {
        unclaim(seat);
        seat.claimByTicket(roster.resume(seat.audience.room, seat.participant, seat.generation, seat));
        table.setState(seat, Seat.State.SEATED);
        seat.roundsUnproven = SeatSignals.ROUNDS_UNPROVEN;
        env.counters().get("takeovers_total").add(SeatTable.weight(seat));
    }

    /** A listener has had its standby send it audio, and may have no seat by which it is listed. */
    public void onCover(Seat seat) {
        if (seat.state() == Seat.State.STANDING_BY && seat.claim == null) {
            roster.checkCover(seat.pass().assignment());
        } else if (seat.state() == Seat.State.STANDING_BY) {
            seat.roundsPlayed = ROUNDS_TO_LIST_A_STANDBY;
        }
    }

    @Override
    public void close(Seat seat, @Nullable Reason reason) {
        if (seat.state() == Seat.State.CLOSED) {
            return;
        }
        if (reason != null) {
            count(seat.state() == Seat.State.JOINING ? "refused_total:" : "ended_total:", reason);
        }
        String standby = seat.claim == null ? null : seat.claim.standbyName();
        if (reason == Reason.REPLACED && seat.state() == Seat.State.SEATED) {
            credentials.replacements.add(seat.pass(), standby);
        } else if (reason == null && standby != null && rules.isCapped(seat.audience.room)) {
            credentials.replacements.addFreed(seat.pass().assignment().seat(), standby);
        } else if (reason == Reason.OVERLOADED && seat.state() != Seat.State.JOINING) {
            credentials.replacements.addGivenAway(seat.pass().assignment());
        }
        table.setState(seat, Seat.State.CLOSED);
        if (seat.claim != null && (reason == null || reason == Reason.DRAINING)) {
            roster.leave(seat.claim);
            seat.claim = null;
        }
        unclaim(seat);
        notTakenUp.remove(seat);
        table.remove(seat);
        audiences.release(seat.audience);
        seat.onClosed(reason);
    }

    @Override
    public void closeAsDuplicate(Seat seat) {
        credentials.replacements.barHere(seat.pass().assignment());
        close(seat, null);
    }

    public void count(String prefix, Reason reason) {
        env.counters().get(prefix + reason.name().toLowerCase(Locale.ROOT)).increment();
    }

    /** Ends the sessions here that a removal bars. */
    void onRemoved(RemovedParticipant removed) {
        Seat seat = table.find(removed.room(), removed.participant());
        if (seat != null && rules.isRemoved(seat.pass())) {
            close(seat, Reason.REMOVED);
        }
        notTakenUp.stream()
                .filter(join -> join.participant.equals(removed.participant()) && rules.isRemoved(join.pass()))
                .toList()
                .forEach(join -> close(join, Reason.REMOVED));
    }

    /** A client may give up its seat and go on hearing from here. A passing cover is not worth the directory's time. */
    void listWhilePlaying(Seat seat, long nowNs) {
        seat.roundsPlayed = (byte) Math.clamp(seat.roundsPlayed + (seat.plays() ? 1 : -1), 0, ROUNDS_TO_LIST_A_STANDBY);
        if (seat.roundsPlayed == ROUNDS_TO_LIST_A_STANDBY && seat.claim == null && seat.isHeard(nowNs)) {
            claimAsStandby(seat);
        } else if (seat.roundsPlayed == 0) {
            unclaim(seat);
        }
    }

    private void onReplacedElsewhere(At replaced) {
        Seat seat = table.find(replaced.seat().room(), replaced.seat().participant());
        if (seat == null || seat.state() != Seat.State.STANDING_BY) {
            return;
        }
        if (seat.generation == replaced.generation()) {
            close(seat, Reason.REPLACED);
        } else if (replaced.generation() == 0 && seat.claim == null) {
            seat.onSeatFreed();
        }
    }

    private void onUnheld(At covered) {
        Seat seat = table.find(covered.seat().room(), covered.seat().participant());
        if (seat != null && seat.claim == null && seat.generation == covered.generation()) {
            claimAsStandby(seat);
        }
    }

    private void claimAsStandby(Seat seat) {
        seat.roundsPlayed = ROUNDS_TO_LIST_A_STANDBY;
        seat.claimByTicket(roster.cover(seat.audience.room, seat.participant, seat.generation, seat));
    }

    private void unclaim(Seat seat) {
        if (seat.claim != null) {
            roster.release(seat.claim);
            seat.claim = null;
        }
    }

    /** Makes this the participant's one seat here, unless a later join already holds that. */
    private boolean list(Seat seat) {
        Seat other = table.find(seat.audience.room, seat.participant);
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
        table.put(seat);
        return true;
    }
}
