package com.stagecast.relay.media.voice.local;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.media.roster.Claim;
import com.stagecast.relay.media.voice.admission.Admission;
import com.stagecast.relay.media.voice.credential.Credentials;
import com.stagecast.relay.media.voice.credential.Pass;
import com.stagecast.relay.media.voice.delivery.Schedule;
import com.stagecast.relay.media.voice.load.OwnLink;
import com.stagecast.relay.media.voice.room.Audience;
import com.stagecast.relay.media.voice.room.AudienceMessages;
import com.stagecast.relay.media.voice.room.Audiences;
import com.stagecast.relay.media.voice.room.Outlet;
import com.stagecast.relay.media.voice.seat.Rules;
import com.stagecast.relay.media.voice.seat.Seat;
import com.stagecast.relay.media.voice.seat.Seats;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.listen.Signals;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets an edge in this process seat listeners through the usual admission, and send them a room's frames in its own
 * way. Every call and callback is on the voice server's thread, and no callback comes before its call has returned.
 */
public final class LocalListeners {
    /** Over a longer round trip hardly a frame looks young enough to be played. */
    public static final long STRAINED_ROUND_TRIP_NS = 300 * Timing.MS;

    private final Env env;
    private final Admission admission;
    private final Seats seats;
    private final Rules rules;
    private final Audiences audiences;

    /** A seat or a subscription. Nothing is called back after it is closed, and closing it again does nothing. */
    public interface Handle {
        void close();

        /** The client has shown that it got the answer to its join. Only then are the participant's other sessions ended. */
        default void takeUp() {}

        /** Whether its audio comes too late to be played, or much of it is lost. Then it bears out a full {@link OwnLink}. */
        default void setStrained(boolean strained) {}

        /** Has a new receipt signed, if this is a seat and its listener sits. */
        default void renew(Consumer<byte[]> done) {}

        /**
         * Takes a listener's reactions and its hand, and gives the answer, or null while it has no seat. A hand that is up must be stated
         * every 3 s, and that of a listener who joins again ahead of {@link #takeUp}.
         */
        default Signals.@Nullable Answer signal(Signals signals) {
            return null;
        }
    }

    /** A seat, or a standby for one, whose client keeps both sessions itself as a native listener does. */
    public interface PairedHandle extends Handle {
        /** The server that is to stand by for this seat, if that is not the one named. Ask about once a second. */
        @Nullable
        Node otherStandby(String named, Predicate<Node> canDial);

        /** Whether the listener should move to its standby, to free this server's reserve. */
        boolean shouldMove();

        /** Opens a standby for this seat anywhere in the cell. Only its listener may see it. */
        byte[] ticket();

        /** Prolongs a standby, if this is a newer ticket of the same seat. */
        void show(byte[] ticket);

        /** A standby has begun to play at its listener's wish. */
        void onCover();

        /** Turns a standby into the seat, which is then announced. */
        void takeOver();
    }

    public LocalListeners(Env env, Admission admission, Seats seats, Rules rules) {
        this.rules = rules;
        this.env = env;
        this.admission = admission;
        this.seats = seats;
        audiences = seats.audiences;
    }

    /**
     * Joins with a token, and a receipt unless that is empty. It waits in the admission queue behind its own host's
     * joins, and goes first if it has a receipt. The seat gets no frames by itself: {@link #subscribe} to its room.
     */
    public PairedHandle seat(Address from, String token, byte[] receipt, SeatEvents events) {
        Application application = new Application(events);
        QueuedJoin join = new QueuedJoin(admission, new JoinRequest(token, receipt), env.nowNs(), application, events);
        env.post(() -> admission.gate().queueFor(receipt.length > 0).add(from, receipt.length > 0, join));
        return application;
    }

    /** Takes over a listener whom a server of the cell was seating until just now, with no control node, and even in a drain. */
    public Handle resume(byte[] pass, SeatEvents events) {
        Application application = new Application(events);
        admission.gate().onStandby();
        env.post(() -> application.resume(pass));
        return application;
    }

    /** Tells at any time whether the bearer of this pass has been removed, for one who is sent audio with no seat here. */
    public BooleanSupplier removalOf(byte[] pass) {
        Pass read = Pass.read(pass);
        return () -> rules.isRemoved(read);
    }

    /** Stands by for the bearer of a {@link PairedHandle#ticket}. */
    public PairedHandle standBy(byte[] ticket, SeatEvents events) {
        Application application = new Application(events);
        admission.gate().onStandby();
        env.post(() -> application.standBy(ticket));
        return application;
    }

    /** Keeps a room subscribed until the handle is closed. The edge adds its waves to the schedule. */
    public Subscription subscribe(long room) {
        return subscribe(room, Takes.ONE_STREAM);
    }

    public Subscription subscribe(long room, Takes takes) {
        return new Subscription(audiences.acquire(room), takes);
    }

    /** Keeps a room subscribed, and passes on its merged frames in order. */
    public Handle watch(long room, Consumer<Frame> watcher) {
        return watch(room, Takes.ONE_STREAM, watcher);
    }

    public Handle watch(long room, Takes takes, Consumer<Frame> watcher) {
        Subscription subscription = subscribe(room, takes);
        Outlet.Watcher own = watcher::accept; // an object of its own, even if the consumer watches twice
        subscription.outlet.watchers.add(own);
        return () -> {
            subscription.outlet.watchers.remove(own);
            subscription.close();
        };
    }

    /** The frames of a carried room that are still in time, oldest first. */
    public List<Frame> recent(long room) {
        Audience audience = audiences.find(room);
        return audience == null ? List.of() : audience.broadcast.schedule.backlog.inTime(env.nowNs());
    }

    /** Takes a listener's answer to {@link SeatEvents#onSurvey}. */
    public void onReport(long room, String participant, QualityReport report) {
        seats.survey.onReport(room, participant, report);
    }

    /** The names under which a room's listeners can react. */
    public List<String> reactions(long room) {
        return seats.signals.reactions.names(room);
    }

    /** See {@link Rules#drainByMs}. */
    public long drainByMs() {
        return rules.drainByMs();
    }

    /** Takes a listener's mark that may keep the room's frames out. The brokers are told of it if it does. */
    public void onStuck(long room, Mark mark) {
        Audience audience = audiences.find(room);
        if (audience != null
                && audience.outlet(Track.is(mark.grant())).broadcast().isKeptOutBy(mark)) {
            audience.onListenersMark(mark);
        }
    }

    public boolean isFeedAlive(long room) {
        return audiences.isFeedAlive(room);
    }

    /** Which voices of the room's stage are talking, if this server carries it. */
    public List<String> talking(long room) {
        Audience audience = audiences.find(room);
        return audience != null && speaker(room) == SpeakerState.CONNECTED ? audience.talking() : List.of();
    }

    public SpeakerState speaker(long room) {
        Audience audience = audiences.find(room);
        return audience == null ? SpeakerState.UNKNOWN : audience.broadcast.speaker;
    }

    /** One user's hold on a room's audio. */
    public final class Subscription implements Handle {
        private final Audience audience;
        private final Outlet outlet;
        private boolean closed;

        private Subscription(Audience audience, Takes takes) {
            this.audience = audience;
            outlet = audiences.take(audience, takes);
        }

        public Schedule schedule() {
            return outlet.broadcast().schedule;
        }

        public AudienceMessages messages() {
            return audience.messages;
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                audiences.leave(outlet);
                audiences.release(audience);
            }
        }
    }

    private final class Application implements Admission.Applicant, PairedHandle {
        private final SeatEvents events;
        private @Nullable LocalSeat seat;
        private boolean closed;

        Application(SeatEvents events) {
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
            if (admission.resume(pass, this) != null) {
                takeOver();
            }
        }

        void standBy(byte[] ticket) {
            Credentials.Shown shown = seats.credentials.open(ticket);
            if (shown == null) {
                admission.refuse(this, Reason.BAD_TOKEN);
            } else {
                admission.standBy(
                        shown,
                        this,
                        () -> events.onStandingBy(
                                shown.pass().room(), shown.pass().participant()));
            }
        }

        @Override
        public void takeUp() {
            if (seat != null) {
                seats.takeUp(seat);
            }
        }

        @Override
        public void setStrained(boolean strained) {
            if (seat != null) {
                seats.table.setStrained(seat, strained);
            }
        }

        @Override
        public void onCover() {
            if (seat != null) {
                seats.onCover(seat);
            }
        }

        @Override
        public void takeOver() {
            if (seat != null && seat.state() == Seat.State.STANDING_BY) {
                seats.takeOver(seat);
                if (seat.state() == Seat.State.SEATED) {
                    seat.announce();
                }
            }
        }

        @Override
        public @Nullable Node otherStandby(String named, Predicate<Node> canDial) {
            Claim claim = claim();
            return claim == null ? null : seats.standbys().onPing(claim, named, "", canDial, env.nowNs());
        }

        @Override
        public boolean shouldMove() {
            Claim claim = claim();
            return claim != null
                    && (seats.standbys().trySendAway(claim) || seats.standbys().shouldMove(claim));
        }

        @Override
        public byte[] ticket() {
            Writer out = new Writer();
            seats.credentials.ticket(Objects.requireNonNull(seat).pass()).write(out);
            return out.toBytes();
        }

        @Override
        public void show(byte[] ticket) {
            if (seat != null) {
                seats.renewals.prolong(seat, seats.credentials.open(ticket));
            }
        }

        private @Nullable Claim claim() {
            return seat != null && seat.state() == Seat.State.SEATED ? seat.claim : null;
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
        public Signals.@Nullable Answer signal(Signals signals) {
            return seat == null ? null : seats.signals.take(seat, signals);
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
