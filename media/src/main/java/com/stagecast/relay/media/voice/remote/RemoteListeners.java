package com.stagecast.relay.media.voice.remote;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.mesh.Guests;
import com.stagecast.relay.media.door.Door;
import com.stagecast.relay.media.voice.admission.Admission;
import com.stagecast.relay.media.voice.credential.Pass;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.media.voice.load.Panel;
import com.stagecast.relay.media.voice.seat.Seat;
import com.stagecast.relay.media.voice.seat.Seats;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.secure.Acceptor;
import com.stagecast.relay.protocol.secure.Caller;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Consumer;

/** The sessions of listeners who speak the native protocol. It hands each datagram to its seat. */
public final class RemoteListeners implements Guests {

    /** A listener gives up on a hello after 640 ms of silence. */
    private static final long OPEN_WITHIN_NS = 450 * Timing.MS;

    /** A hello that took this long to open may wait as long again for its token's check, so it is answered first. */
    private static final long SLOW_HELLO_NS = 200 * Timing.MS;

    private final Env env;
    private final Seats seats;
    private final Replies replies;
    private final Stalls stalls;
    private final Shared shared;
    private final Admission admission;
    private final Door door;
    private final Long2ObjectMap<RemoteSeat> bySession = new Long2ObjectOpenHashMap<>();

    public RemoteListeners(
            Env env, Catalog catalog, Admission admission, Seats seats, Pace pace, Panel panel, Door door) {
        this.env = env;
        this.admission = admission;
        this.seats = seats;
        this.door = door;
        replies = new Replies(env);
        stalls = new Stalls(pace, env.nowNs());
        shared = new Shared(
                env,
                catalog,
                seats,
                pace,
                panel,
                new Experiences(env.counters()),
                new AddressChecks(env.random()),
                replies,
                stalls,
                bySession::remove);
    }

    @Override
    public long busyForNs(Caller caller, int opening) {
        if (stalls.isReadingBacklog(env.nowNs())) {
            return Stalls.BACKLOG_NS;
        }
        return caller == Caller.TICKET ? admission.busyForTicketNs() : admission.busyForNs(opening);
    }

    @Override
    public long openWithinNs() {
        return OPEN_WITHIN_NS;
    }

    @Override
    public void onHello(Acceptor.Hello hello, Consumer<Boolean> onChecked) {
        Caller caller = hello.caller();
        Application application = new Application(hello.session(), env.nowNs(), onChecked);
        if (caller == Caller.TOKEN) {
            admission.join(JoinRequest.read(new Reader(hello.body())), hello.offeredNs(), application);
            if (env.nowNs() - hello.offeredNs() > SLOW_HELLO_NS) {
                replies.send(hello.session(), new Reply.Pending());
            }
        } else {
            String behind = hello.body().length == 0 ? Playback.NOBODY : new Reader(hello.body()).text();
            if (admission.standBy(seats.credentials.read(hello.ticket()), application) instanceof RemoteSeat seat) {
                seat.onStandingBy(behind);
            }
        }
    }

    @Override
    public void onHelloAgain(long session) {
        RemoteSeat seat = bySession.get(session);
        if (seat != null) {
            seat.onHelloAgain(env.nowNs());
        } else {
            replies.repeatFarewell(session);
        }
    }

    @Override
    public void onDatagram(Address from, int type, long session, Reader datagram) {
        if (type == Datagram.LOCATE) {
            door.onLocate(from, session, datagram);
            return;
        }
        if (type == Datagram.TIME_QUERY) {
            door.onTimeQuery(from, session, datagram);
            return;
        }
        RemoteSeat seat = type == Datagram.SEALED ? bySession.get(session) : null;
        if (seat == null) {
            env.counters().dropped("unknown_session").increment();
            replies.repeatFarewell(session);
            return;
        }
        Reader message = seat.session().open(datagram);
        long nowNs = env.nowNs();
        if (message == null) {
            env.counters().dropped("forged_or_replayed").increment();
        } else if (message.remaining() < Reply.Challenge.BYTES
                && !from.equals(seat.session().peer())) {
            env.counters().dropped("unproved_address").increment();
        } else {
            seat.onRequest(from, message, nowNs);
        }
    }

    public void step(long nowNs) {
        stalls.step(nowNs);
        replies.step(nowNs);
    }

    private final class Application implements Admission.Applicant {
        private final Session session;
        private final long helloNs;
        private final Consumer<Boolean> onChecked;

        Application(Session session, long helloNs, Consumer<Boolean> onChecked) {
            this.session = session;
            this.helloNs = helloNs;
            this.onChecked = onChecked;
        }

        /** Session numbers travel in the clear, so a hello must not be able to take over another's. */
        @Override
        public boolean isWaiting() {
            return !bySession.containsKey(session.id());
        }

        @Override
        public Seat seatFor(Pass pass) {
            onChecked.accept(true);
            RemoteSeat seat = new RemoteSeat(shared, pass, session, helloNs);
            bySession.put(session.id(), seat);
            return seat;
        }

        @Override
        public void refuse(Reason reason) {
            onChecked.accept(reason != Reason.BAD_TOKEN);
            replies.sayFarewell(session, reason);
        }

        @Override
        public void refuseRepeat() {
            onChecked.accept(false);
            replies.sayFarewell(session, Reason.OVERLOADED);
        }
    }
}
