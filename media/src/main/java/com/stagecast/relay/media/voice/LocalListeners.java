package com.stagecast.relay.media.voice;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reason;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets an edge in this process seat listeners through the usual admission, and send them a room's frames in its own
 * way. Every call and callback is on the voice server's thread, and no callback comes before its call has returned.
 */
public final class LocalListeners {
    private final Env env;
    private final Admission admission;
    private final Seats seats;
    private final Audiences audiences;

    /** What becomes of a seat. */
    public interface Events {
        /** The pass resumes this listener on another server of the cell. It is not sealed: keep it from clients. */
        void onSeated(long room, String participant, byte[] pass);

        /** It was refused or has ended. The delay is 0 if trying again will not help. */
        void onEnded(Reason reason, int retryMs);

        /** The listener should reconnect elsewhere. This repeats until it has left. */
        default void onMove(boolean leaveCell) {}
    }

    /** A seat or a watch. Nothing is called back after it is closed, and closing it again does nothing. */
    public interface Handle {
        void close();

        /** Has a new receipt signed, if this is a seat and its listener sits. */
        default void renew(Consumer<byte[]> done) {}
    }

    LocalListeners(Env env, Admission admission, Seats seats) {
        this.env = env;
        this.admission = admission;
        this.seats = seats;
        audiences = seats.audiences;
    }

    /** Joins with a token, and a receipt unless that is empty. The seat gets no frames by itself: {@link #watch} its room. */
    public Handle seat(String token, byte[] receipt, Events events) {
        Application application = new Application(events);
        if (admission.busyForNs(0) > 0) {
            env.post(() -> admission.refuse(application, Reason.OVERLOADED));
        } else {
            admission.join(new JoinRequest(token, receipt), env.nowNs(), application);
        }
        return application;
    }

    /** Takes over a listener whom another server of the cell was seating until just now, with no control node. */
    public Handle resume(byte[] pass, Events events) {
        Application application = new Application(events);
        env.post(() -> application.resume(pass));
        return application;
    }

    /** Keeps a room subscribed, and passes on its merged frames in order. */
    public Handle watch(long room, Consumer<Frame> watcher) {
        Audience audience = audiences.acquire(room);
        Audience.Watcher own = watcher::accept; // an object of its own, even if the consumer watches twice
        audience.watchers.add(own);
        return () -> {
            if (audience.watchers.remove(own)) {
                audiences.release(audience);
            }
        };
    }

    /** The frames of a carried room that are still in time, oldest first. */
    public List<Frame> recent(long room) {
        Audience audience = audiences.find(room);
        if (audience == null) {
            return List.of();
        }
        audience.broadcast.backlog.expire(env.nowNs());
        return audience.broadcast.backlog.frames();
    }

    public boolean isFeedAlive(long room) {
        return audiences.isFeedAlive(room);
    }

    public SpeakerState speaker(long room) {
        Audience audience = audiences.find(room);
        return audience == null ? SpeakerState.UNKNOWN : audience.broadcast.speaker;
    }

    private final class Application implements Admission.Applicant, Handle {
        private final Events events;
        private @Nullable LocalSeat seat;
        private boolean closed;

        Application(Events events) {
            this.events = events;
        }

        void resume(byte[] passBytes) {
            Pass pass;
            try {
                pass = Pass.read(passBytes);
            } catch (MalformedException e) {
                admission.refuse(this, Reason.BAD_TOKEN);
                return;
            }
            if (admission.standBy(new Renewals.Shown(pass, env.nowNs()), this) instanceof LocalSeat standby) {
                seats.takeOver(standby);
                if (standby.state() == Seat.State.SEATED) {
                    standby.announce();
                }
            }
        }

        @Override
        public boolean isWaiting() {
            return !closed;
        }

        @Override
        public Seat seatFor(Pass pass) {
            seat = new LocalSeat(seats, pass, events);
            return seat;
        }

        @Override
        public void refuse(Reason reason) {
            if (!closed) {
                events.onEnded(reason, Admission.retryMs(reason));
            }
        }

        @Override
        public void renew(Consumer<byte[]> done) {
            if (seat != null) {
                seats.renewals.renewReceipt(seat, done);
            }
        }

        @Override
        public void close() {
            closed = true;
            if (seat != null) {
                seat.leave();
            }
        }
    }
}
