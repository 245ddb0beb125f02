package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.wire.Reason;
import org.jspecify.annotations.Nullable;

/** A voice server's hold on one seat, from the start of a join until it is released. */
public final class Claim {
    final Holder holder;
    long generation;
    State state;

    /** Whether it must end no other session, as a join that may yet be given up must not. */
    boolean isBid;

    boolean takesSeat = true;

    /** A later claim on the same seat, as when a listener joins again. */
    @Nullable
    Claim next;

    @Nullable
    Reservation standby;

    private final long room;
    private final String participant;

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

        /** A join is in the directory's log, and may be acknowledged. */
        void onCommitted(Receipt receipt);

        /** A join has failed and may be tried again. The claim has been released. */
        void onRefused(Reason reason);

        /** The participant has joined again, here or elsewhere in the cell. The claim has been released. */
        void onReplaced();

        /** The participant has begun to join again, so this claim's listener has probably gone. */
        default void onContested() {}

        /** Its ticket has taken a seat on another server, so this claim is to be released. */
        default void onMoved() {}

        /** The token of a listener who has taken this seat up, or empty if the holder has not seen it. */
        default byte[] token() {
            return new byte[0];
        }
    }

    Claim(Seat seat, long generation, State state, Holder holder) {
        room = seat.room();
        participant = seat.participant();
        this.generation = generation;
        this.state = state;
        this.holder = holder;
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
}
