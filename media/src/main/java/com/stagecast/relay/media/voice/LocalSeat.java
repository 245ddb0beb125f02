package com.stagecast.relay.media.voice;

import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.wire.Reason;
import org.jspecify.annotations.Nullable;

/** The seat of a listener whom an edge in this process serves. The edge decides when it has gone. */
final class LocalSeat extends Seat {
    private final Seats seats;
    private final LocalListeners.Events events;
    private boolean leaving;

    /** Whether its edge has found that audio reaches it late or not at all. */
    boolean strained;

    LocalSeat(Seats seats, Pass pass, LocalListeners.Events events) {
        super(seats, pass);
        this.seats = seats;
        this.events = events;
    }

    void leave() {
        leaving = true;
        seats.close(this, null);
    }

    void announce() {
        events.onSeated(audience.room, participant, pass().toBytes());
    }

    @Override
    Seats seats() {
        return seats;
    }

    @Override
    void onJoined(Receipt receipt) {
        announce();
    }

    @Override
    void onClosed(@Nullable Reason reason) {
        if (!leaving) {
            Reason told = reason == null ? Reason.REPLACED : reason;
            events.onEnded(told, Admission.retryMs(told));
        }
    }

    @Override
    void askToMove(boolean leaveCell) {
        events.onMove(leaveCell);
    }

    @Override
    boolean plays() {
        return events.isCovered();
    }

    @Override
    boolean isHeard(long nowNs) {
        return true;
    }

    @Override
    void tend(long nowNs) {}
}
