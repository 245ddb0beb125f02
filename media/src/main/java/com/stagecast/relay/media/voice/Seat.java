package com.stagecast.relay.media.voice;

import com.stagecast.relay.media.roster.Claim;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.wire.Reason;
import org.jspecify.annotations.Nullable;

/** One listener's standing with this server, from its join to its end. Only {@link Seats} changes it. */
abstract sealed class Seat implements Claim.Holder permits RemoteSeat, LocalSeat {
    final Seats seats;
    final Audience audience;
    Pass pass;
    State state = State.CLOSED;

    @Nullable
    Claim claim;

    enum State {
        /** A seat is reserved while the room's feed and the directory's commit are awaited. */
        JOINING,
        SEATED,
        STANDING_BY,
        CLOSED
    }

    Seat(Seats seats, Pass pass) {
        this.seats = seats;
        this.pass = pass;
        audience = seats.audiences.acquire(pass.room());
    }

    /** Its join is committed. */
    abstract void onJoined(Receipt receipt);

    /** It is closed, and its listener is to be told the reason, if there is one. */
    abstract void onClosed(@Nullable Reason reason);

    /** Its listener should find another seat. */
    abstract void askToMove(boolean leaveCell);

    /** Called about twice a second. */
    abstract void tend(long nowNs);

    @Override
    public final void onCommitted(Receipt receipt) {
        seats.commit(this, receipt);
    }

    @Override
    public final void onRefused(Reason reason) {
        seats.close(this, reason);
    }

    @Override
    public final void onReplaced() {
        seats.close(this, Reason.REPLACED);
    }
}
