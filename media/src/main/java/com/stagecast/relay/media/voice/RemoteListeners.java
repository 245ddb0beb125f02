package com.stagecast.relay.media.voice;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Guests;
import com.stagecast.relay.media.door.Door;
import com.stagecast.relay.media.roster.Standbys;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.secure.Acceptor;
import com.stagecast.relay.protocol.secure.Caller;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sessions of listeners who speak the native protocol. It hands each datagram to its seat. */
final class RemoteListeners implements Guests {
    /** A session that was ended repeats why for this long, in case the first word was lost. */
    private static final long FAREWELL_NS = 3 * Timing.SECOND;

    private static final int MAX_FAREWELLS = 16_384;
    private static final int FAREWELL_REPEATS = 8;

    /** A listener gives up on a hello after 640 ms of silence. */
    private static final long OPEN_WITHIN_NS = 450 * Timing.MS;

    /** A hello that took this long to open may wait as long again for its token's check, so it is answered first. */
    private static final long SLOW_HELLO_NS = 200 * Timing.MS;

    private static final long STALL_NS = Timing.SECOND;

    /** Long enough to read a full socket buffer. */
    private static final long BACKLOG_NS = 150 * Timing.MS;

    final Env env;
    final Seats seats;
    final Pace pace;
    final Panel panel;
    final Experiences experiences;
    final Standbys standbys;
    final AddressChecks addressChecks;

    private final Catalog catalog;
    private final Admission admission;
    private final Door door;
    private final Long2ObjectMap<RemoteSeat> bySession = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Farewell> farewells = new Long2ObjectLinkedOpenHashMap<>();
    private final Writer out = new Writer();
    private long steppedNs;
    private long lateNs;
    private long backlogUntilNs;

    private static final class Farewell {
        final Session session;
        final Reply.End end;
        final long untilNs;
        int repeats;

        Farewell(Session session, Reply.End end, long untilNs) {
            this.session = session;
            this.end = end;
            this.untilNs = untilNs;
        }
    }

    RemoteListeners(
            NodeContext context,
            Catalog catalog,
            Admission admission,
            Seats seats,
            Pace pace,
            Standbys standbys,
            Door door) {
        this.env = context.env();
        experiences = new Experiences(env.counters());
        this.catalog = catalog;
        this.admission = admission;
        this.seats = seats;
        this.pace = pace;
        panel = new Panel(env.random());
        this.standbys = standbys;
        this.door = door;
        addressChecks = new AddressChecks(env.random());
        steppedNs = env.nowNs();
        lateNs = steppedNs;
    }

    @Override
    public long busyForNs(Caller caller, int opening) {
        if (isReadingBacklog(env.nowNs())) {
            return BACKLOG_NS;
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
                send(hello.session(), new Reply.Pending());
            }
        } else {
            String behind = hello.body().length == 0 ? RemoteSeat.NOBODY : new Reader(hello.body()).text();
            if (admission.standBy(seats.renewals.read(hello.ticket()), application) instanceof RemoteSeat seat) {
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
            repeatFarewell(session);
        }
    }

    @Override
    public void onDatagram(Address from, int type, long session, Reader datagram) {
        if (type == Datagram.LOCATE) {
            door.onLocate(from, session, datagram);
            return;
        }
        RemoteSeat seat = type == Datagram.SEALED ? bySession.get(session) : null;
        if (seat == null) {
            env.counters().dropped("unknown_session").increment();
            repeatFarewell(session);
            return;
        }
        Reader message = seat.session.open(datagram);
        long nowNs = env.nowNs();
        if (message == null) {
            env.counters().dropped("forged_or_replayed").increment();
        } else if (message.remaining() < Reply.Challenge.BYTES && !from.equals(seat.session.peer())) {
            env.counters().dropped("unproved_address").increment();
        } else if (seat.spend(nowNs)) {
            seat.onRequest(from, Request.read(message), nowNs);
        }
    }

    /** After a stall, what is in the socket may be from listeners who have long gone. Those who have not ask again. */
    boolean isReadingBacklog(long nowNs) {
        return nowNs - steppedNs > STALL_NS || nowNs < backlogUntilNs;
    }

    /** For how long it has neither stood still nor been behind. */
    long onTimeNs(long nowNs) {
        return Pace.isLate(nowNs - steppedNs) || pace.isBehind() ? 0 : nowNs - lateNs;
    }

    /** The catalog's copy of a node's name, which thousands of seats can share. */
    String nameOf(String node, String ifUnknown) {
        Node known = catalog.node(node);
        return known == null ? ifUnknown : known.name();
    }

    void step(long nowNs) {
        backlogUntilNs = nowNs - steppedNs > STALL_NS ? nowNs + BACKLOG_NS : backlogUntilNs;
        lateNs = nowNs - onTimeNs(nowNs);
        steppedNs = nowNs;
        pace.onQueueOfAll(panel.sharedNs(seats.reporters() + seats.strained(), seats.count(Seat.State.SEATED)));
        while (!farewells.isEmpty() && farewells.get(farewells.firstLongKey()).untilNs <= nowNs) {
            farewells.removeFirst();
        }
    }

    void send(Session session, Reply reply) {
        sendTo(session, session.peer(), reply);
    }

    void sendTo(Session session, Address to, Reply reply) {
        session.sendTo(env, to, reply.write(out.clear()));
    }

    void forget(Session session, @Nullable Reason reason) {
        bySession.remove(session.id());
        addressChecks.forget(session.id());
        if (reason != null) {
            sayFarewell(session, reason);
        }
    }

    void sayFarewell(Session session, Reason reason) {
        if (farewells.size() >= MAX_FAREWELLS) {
            farewells.removeFirst();
        }
        Reply.End end = new Reply.End(reason, Admission.retryMs(reason));
        farewells.put(session.id(), new Farewell(session, end, env.nowNs() + FAREWELL_NS));
        send(session, end);
    }

    private void repeatFarewell(long session) {
        Farewell farewell = farewells.get(session);
        if (farewell != null && farewell.repeats++ < FAREWELL_REPEATS) {
            send(farewell.session, farewell.end);
        }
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
            RemoteSeat seat = new RemoteSeat(RemoteListeners.this, pass, session, helloNs);
            bySession.put(session.id(), seat);
            return seat;
        }

        @Override
        public void refuse(Reason reason) {
            onChecked.accept(reason != Reason.BAD_TOKEN);
            sayFarewell(session, reason);
        }

        @Override
        public void refuseRepeat() {
            onChecked.accept(false);
            sayFarewell(session, Reason.OVERLOADED);
        }
    }
}
