package com.stagecast.relay.media.voice.local;

import com.stagecast.relay.media.voice.admission.Admission;
import com.stagecast.relay.media.voice.credential.Pass;
import com.stagecast.relay.media.voice.seat.Seat;
import com.stagecast.relay.media.voice.seat.Seats;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.wire.Reason;
import org.jspecify.annotations.Nullable;

/** The seat of a listener whom an edge in this process serves. The edge decides when it has gone. */
final class LocalSeat extends Seat {
    private final Seats seats;
    private final SeatEvents events;
    private boolean leaving;

    LocalSeat(Seats seats, Pass pass, SeatEvents events) {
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
    protected Owner owner() {
        return seats;
    }

    @Override
    protected boolean reportsQueue() {
        return false;
    }

    @Override
    protected void onJoined(Receipt receipt) {
        announce();
    }

    @Override
    protected void onClosed(@Nullable Reason reason) {
        if (!leaving) {
            Reason told = reason == null ? Reason.REPLACED : reason;
            events.onEnded(told, Admission.retryMs(told));
        }
    }

    @Override
    protected void askToMove(boolean leaveCell) {
        events.onMove(leaveCell);
    }

    @Override
    protected void askForReport() {
        events.onSurvey();
    }

    @Override
    protected boolean plays() {
        return events.isCovered();
    }

    @Override
    protected boolean isHeard(long nowNs) {
        return true;
    }

    @Override
    protected void tend(long nowNs) {}
}
