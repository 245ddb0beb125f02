package com.stagecast.relay.media.voice.remote;

import com.stagecast.relay.media.door.Door;
import com.stagecast.relay.media.voice.admission.Admission;
import com.stagecast.relay.media.voice.credential.Pass;
import com.stagecast.relay.media.voice.delivery.RoomAudio;
import com.stagecast.relay.media.voice.seat.Seat;
import com.stagecast.relay.media.voice.seat.Seats;
import com.stagecast.relay.media.voice.shard.Connection;
import com.stagecast.relay.media.voice.shard.Hub;
import com.stagecast.relay.media.voice.shard.Shard;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.secure.Caller;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import java.util.function.Consumer;

/** Takes the hellos that one thread has opened through admission, and its questions to the door. */
public final class RemoteListeners implements Hub {
    private final Shared shared;
    private final Admission admission;
    private final Door door;

    public RemoteListeners(Env env, Admission admission, Seats seats, Door door, Shard.Way way) {
        this.admission = admission;
        this.door = door;
        shared = new Shared(env, seats, new Experiences(env.counters()), way);
    }

    @Override
    public void join(Applicant applicant, JoinRequest request, long begunNs) {
        admission.join(request, begunNs, new Application(applicant, true));
    }

    @Override
    public void restore(Applicant applicant, byte[] ticket, long begunNs) {
        admission.restore(shared.seats().credentials.read(ticket), begunNs, new Application(applicant, true));
    }

    @Override
    public void standBy(Applicant applicant, byte[] ticket, String itsServer) {
        admission.standBy(
                shared.seats().credentials.read(ticket),
                new Application(applicant, false),
                () -> shared.way().replies().send(() -> applicant.connection().onStandingBy(itsServer)));
    }

    @Override
    public void ask(Address from, int type, long nonce, Reader question) {
        try {
            if (type == Datagram.LOCATE) {
                onLocate(from, nonce, question);
            } else {
                door.onTimeQuery(from, nonce, question);
            }
        } catch (MalformedException e) {
            shared.env().counters().dropped("malformed").increment();
        }
    }

    private void onLocate(Address from, long nonce, Reader question) {
        Caller prober = door.onLocate(from, nonce, question);
        if (prober != null) {
            Shard.Way way = shared.way();
            way.replies().send(() -> way.reception().accept(from, new Reader(Dialer.probe(nonce, prober, false))));
        }
    }

    private final class Application implements Admission.Applicant {
        private final Hub.Applicant applicant;
        private final boolean isJoin;

        Application(Hub.Applicant applicant, boolean isJoin) {
            this.applicant = applicant;
            this.isJoin = isJoin;
        }

        @Override
        public boolean isWaiting() {
            return true;
        }

        @Override
        public Seat seatFor(Pass pass) {
            RemoteSeat seat = new RemoteSeat(
                    shared,
                    pass,
                    applicant.connection(),
                    applicant.address(),
                    applicant.takes(),
                    applicant.interests());
            RoomAudio audio = seat.outlet.acquireAudio(
                    shared.way().mirrors(), shared.env().random());
            answer(true, connection -> {
                connection.onReserved(seat, audio, applicant.interests());
                if (isJoin) {
                    connection.onChecked();
                }
            });
            return seat;
        }

        @Override
        public void refuse(Reason reason) {
            answer(reason != Reason.BAD_TOKEN, connection -> connection.close(reason));
        }

        @Override
        public void refuseRepeat() {
            answer(false, connection -> connection.close(Reason.OVERLOADED));
        }

        private void answer(boolean wasGenuine, Consumer<Connection> verdict) {
            shared.way().replies().send(() -> {
                applicant.onChecked().accept(wasGenuine);
                verdict.accept(applicant.connection());
            });
        }
    }
}
