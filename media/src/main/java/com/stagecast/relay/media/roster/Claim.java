package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.directory.Generations;
import com.stagecast.relay.core.directory.Hand;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.wire.Reason;
import org.jspecify.annotations.Nullable;

/** A voice server's hold on one seat, from the start of a join until it is released. */
public final class Claim {
    final Holder holder;
    long generation;
    State state;

    Kind kind;

    boolean takesSeat = true;
    boolean isOutranked;
    boolean needsEarlierSeat;
    boolean mayTakeReserved;
    Seat.Standing standing = Seat.Standing.NEW;
    Hand hand = Hand.NONE;

    /** A later claim on the same seat, as when a listener joins again. */
    @Nullable
    Claim next;

    @Nullable
    Reservation standby;

    private final long room;
    private final String participant;

    /** See {@link Seat.Report}. */
    enum Kind {
        /** A new device's join, which goes above every other. */
        FIRST_JOIN,
        /** The join of a device that has shown its receipt, and keeps its rank. */
        REJOIN,
        COVERED,
        SEATED
    }

    enum State {
        COMMITTING,
        SIGNING,
        HELD,

        /** Its listener has gone, perhaps to a server that has yet to say so. */
        LEFT,
        RELEASED
    }

    /** Hears what becomes of a claim. It is never called from within its own call, or after the release. */
    public interface Holder {
        /** What its receipt is to say of its token and of the time. */
        Receipt.Stamp stamp();

        /** A committed assignment covers a join, so it may be acknowledged. */
        void onCommitted(Receipt receipt);

        /** A join has failed and may be tried again. The claim has been released. */
        void onRefused(Reason reason);

        /** The participant has joined again, here or elsewhere in the cell. The claim is then released. */
        void onReplaced();

        /** The participant has begun to join again, so this claim's listener has probably gone. */
        default void onContested() {}

        /** Its ticket has taken a seat on another server, so this claim is to be released. */
        default void onMoved() {}

        /** Its seat was freed, and its room has filled since, so this claim is to be released. */
        default void onGivenAway() {}

        /** A rejoin has found a newer device seated in the cell, so this claim is to be released. */
        default void onOutranked(Receipt receipt) {
            onReplaced();
        }
    }

    Claim(Seat seat, long generation, Kind kind, State state, Holder holder) {
        room = seat.room();
        participant = seat.participant();
        this.generation = generation;
        this.kind = kind;
        this.state = state;
        this.holder = holder;
    }

    /** Has a join that has just begun refused, unless the directory finds its participant seated in the cell. */
    public void requireEarlierSeat() {
        needsEarlierSeat = true;
        standing = Seat.Standing.REPLACING;
    }

    /** Says that a join which has just begun comes from a cell that its capped room has left. */
    public void allowReservedSeat() {
        mayTakeReserved = true;
    }

    /** Says that the listener of a claim that has just been made kept a standby here for a while. */
    public void onStoodBy() {
        standing = Seat.Standing.STOOD_BY;
    }

    public Hand hand() {
        return hand;
    }

    /** The name of the server that stands by for it, if one does. */
    public @Nullable String standbyName() {
        return standby == null ? null : standby.server().name();
    }

    void setStandby(@Nullable Reservation next) {
        if (standby != null) {
            standby.release();
        }
        standby = next;
        if (next != null) {
            next.listeners++;
        }
    }

    Seat seat() {
        return new Seat(room, participant);
    }

    /** Whether it is a rejoin, not yet taken up, for which its device had no generation left. */
    public boolean outgrowsItsDevice() {
        return kind == Kind.REJOIN && !Generations.areOfOneDevice(generation - 1, generation);
    }
}
