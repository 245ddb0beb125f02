package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.core.admit.AdmissionQueue;
import com.stagecast.relay.core.mesh.Guests;
import com.stagecast.relay.media.voice.admission.Gate;
import com.stagecast.relay.media.voice.load.Links;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.media.voice.seat.Rota;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Mailbox;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.listen.TicketRequest;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.secure.Acceptor;
import com.stagecast.relay.protocol.secure.Aead;
import com.stagecast.relay.protocol.secure.Caller;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;

/** One thread's sessions with listeners who speak the native protocol. It hands each datagram to its connection. */
public final class Connections implements Guests {

    /** What follows the session's number in a {@link Request.Leave} or a {@link Request.Rest}. */
    private static final int SHORTEST_SEALED_BYTES = Long.BYTES + 1 + Aead.TAG_BYTES;

    private final Env env;
    private final Triage triage;
    private final Gate gate;
    private final Hub hub;
    private final Mailbox toHub;
    private final Replies replies;
    private final Liveness liveness;
    private final Shared shared;
    private final Long2ObjectMap<Connection> bySession = new Long2ObjectOpenHashMap<>();
    private final Rota<Connection> round = new Rota<>(Connection::peek);

    public Connections(Env env, Pace pace, Gate gate, Hub hub, Mailbox toHub) {
        this.env = env;
        this.gate = gate;
        this.hub = hub;
        this.toHub = toHub;
        triage = new Triage(env, pace, toHub);
        replies = new Replies(env);
        liveness = new Liveness(bySession.values(), env.nowNs());
        shared = new Shared(
                env,
                toHub,
                pace,
                new HashMap<>(),
                new int[Standing.values().length],
                new AddressChecks(env.random()),
                replies,
                liveness,
                new Links(),
                bySession::remove);
    }

    public int seated() {
        return shared.counts()[Standing.SEATED.ordinal()];
    }

    public int joining() {
        return shared.counts()[Standing.JOINING.ordinal()];
    }

    /** How many of the seated have most likely gone, or have yet to show that they have not. */
    public int unanswered() {
        return liveness.unanswered();
    }

    /** How many of the seated are sent no audio, since they have most likely gone. */
    public int held() {
        return liveness.held();
    }

    /** It goes on changing, so another thread needs a copy. */
    public Links links() {
        return shared.links();
    }

    boolean isEmpty() {
        return round.isEmpty();
    }

    /** Takes the names of the cluster's nodes. */
    public void setServers(List<String> names) {
        shared.servers().clear();
        names.forEach(name -> shared.servers().put(name, name));
    }

    @Override
    public boolean hasTimeForDatagram() {
        return triage.takes();
    }

    @Override
    public long busyForNs(Caller caller, int opening) {
        return caller == Caller.TICKET ? gate.busyForTicketNs() : 0;
    }

    @Override
    public AdmissionQueue queue(boolean hasReceipt) {
        return gate.queueFor(hasReceipt);
    }

    @Override
    public void onHello(Acceptor.Hello hello, Consumer<Boolean> onChecked) {
        if (bySession.containsKey(hello.session().id())) {
            onChecked.accept(false);
            return; // Session numbers travel in the clear, so a hello must not be able to take over another's.
        }
        if (hello.caller() == Caller.TOKEN) {
            JoinRequest request = JoinRequest.read(new Reader(hello.body()));
            Hub.Applicant applicant = connect(hello, request.takes(), request.interests(), onChecked);
            gate.onJoin();
            toHub.send(() -> hub.join(applicant, request, hello.offeredNs()));
        } else {
            TicketRequest request = hello.body().length == 0
                    ? new TicketRequest(Playback.NOBODY, false, Takes.ONE_STREAM, Interests.NONE)
                    : TicketRequest.read(new Reader(hello.body()));
            Hub.Applicant applicant = connect(hello, request.takes(), request.interests(), onChecked);
            if (request.restored()) {
                shared.links().onRejoin(env.nowNs());
                gate.restores.add(applicant.address(), false, new Restore(applicant.connection(), hello, request));
            } else {
                gate.onStandby();
                toHub.send(() -> hub.standBy(applicant, hello.ticket(), request.itsServer()));
            }
        }
    }

    @Override
    public void refuse(Session session) {
        replies.sayFarewell(session, Reason.OVERLOADED);
    }

    @Override
    public void onHelloAgain(long session) {
        Connection connection = bySession.get(session);
        if (connection != null) {
            connection.onHelloAgain(env.nowNs());
        } else {
            replies.repeatFarewell(session);
        }
    }

    @Override
    public void onDatagram(Address from, int type, long session, Reader datagram) {
        liveness.onRead(env.waitedNs());
        Connection connection = type == Datagram.SEALED ? bySession.get(session) : null;
        boolean maySaveWork = connection != null && datagram.remaining() == SHORTEST_SEALED_BYTES;
        if (!maySaveWork && !triage.takes()) {
            if (connection != null) {
                connection.onUnopened(from, env.nowNs() - env.waitedNs());
            }
            return;
        }
        if (type == Datagram.LOCATE || type == Datagram.TIME_QUERY) {
            Reader question = new Reader(Arrays.copyOf(datagram.array(), datagram.limit()));
            question.skip(datagram.position());
            toHub.send(() -> hub.ask(from, type, session, question));
            return;
        }
        if (connection == null) {
            env.counters().dropped("unknown_session").increment();
            replies.repeatFarewell(session);
            return;
        }
        Reader message = connection.session().open(datagram);
        if (message == null) {
            env.counters().dropped("forged_or_replayed").increment();
        } else if (message.remaining() < Reply.Challenge.BYTES
                && !from.equals(connection.session().peer())) {
            env.counters().dropped("unproved_address").increment();
        } else {
            connection.onRequest(from, message, env.nowNs());
        }
    }

    /** Call it every {@link Pace#STEP_NS}. */
    public void step(long nowNs) {
        round.step(connection -> {
            if (connection.standing() != Standing.CLOSED) {
                connection.tend(nowNs);
            }
            return connection.standing() != Standing.CLOSED;
        });
        // An overloaded thread loses pings itself, and has no time for challenges.
        boolean mayCheck =
                (gate.lacksTime() || gate.lacksSeats()) && !shared.pace().isOverloaded();
        liveness.step(mayCheck, gate.lacksTime(), nowNs);
        replies.step(nowNs);
    }

    private Hub.Applicant connect(Acceptor.Hello hello, Takes takes, int interests, Consumer<Boolean> onChecked) {
        Session session = hello.session();
        Connection connection = new Connection(shared, session, hello.arrivedNs());
        bySession.put(session.id(), connection);
        round.add(connection);
        return new Hub.Applicant(connection, session.peer(), takes, interests, onChecked);
    }

    /** An app that waits for its turn to restore a ticket. Only its opened hello tells it from a standby. */
    private final class Restore implements AdmissionQueue.Join {
        private final Connection connection;
        private final Acceptor.Hello hello;
        private final TicketRequest request;

        Restore(Connection connection, Acceptor.Hello hello, TicketRequest request) {
            this.request = request;
            this.connection = connection;
            this.hello = hello;
        }

        @Override
        public void start(AdmissionQueue.Turn turn) {
            Hub.Applicant applicant = new Hub.Applicant(
                    connection, hello.session().peer(), request.takes(), request.interests(), _ -> turn.end(true));
            gate.onJoin();
            toHub.send(() -> hub.restore(applicant, hello.ticket(), hello.offeredNs()));
            turn.onWorked();
        }

        @Override
        public void turnAway(long forNs) {
            connection.close(Reason.OVERLOADED);
        }
    }
}
