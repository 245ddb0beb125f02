package com.stagecast.relay.media.voice.local;

import com.stagecast.relay.core.admit.AdmissionQueue;
import com.stagecast.relay.media.voice.admission.Admission;
import com.stagecast.relay.media.voice.credential.Pass;
import com.stagecast.relay.media.voice.seat.Seat;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.function.Consumer;

/** An edge's join in the admission queue. Its turn lasts until its token has been judged. */
final class QueuedJoin implements AdmissionQueue.Join, Admission.Applicant {
    private final Admission admission;
    private final JoinRequest request;
    private final long begunNs;
    private final Admission.Applicant applicant;
    private final SeatEvents events;
    private Consumer<Boolean> endTurn = _ -> {};
    private int retryMs;

    QueuedJoin(
            Admission admission, JoinRequest request, long begunNs, Admission.Applicant applicant, SeatEvents events) {
        this.admission = admission;
        this.request = request;
        this.begunNs = begunNs;
        this.applicant = applicant;
        this.events = events;
    }

    @Override
    public void start(AdmissionQueue.Turn turn) {
        endTurn = turn::end;
        admission.gate().onJoin();
        admission.join(request, begunNs, this);
    }

    @Override
    public void turnAway(long forNs) {
        retryMs = (int) (forNs / Timing.MS);
        admission.refuse(this, Reason.OVERLOADED);
    }

    @Override
    public boolean isWaiting() {
        return applicant.isWaiting();
    }

    @Override
    public Seat seatFor(Pass pass) {
        endTurn.accept(true);
        return applicant.seatFor(pass);
    }

    @Override
    public void refuse(Reason reason) {
        endTurn.accept(reason != Reason.BAD_TOKEN);
        if (isWaiting()) {
            events.onEnded(reason, retryMs > 0 ? retryMs : Admission.retryMs(reason));
        }
    }

    @Override
    public void refuseRepeat() {
        endTurn.accept(false);
        refuse(Reason.OVERLOADED);
    }

    @Override
    public void onCheckedTooLate(boolean wasGenuine) {
        endTurn.accept(wasGenuine);
    }
}
