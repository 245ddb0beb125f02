package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.admit.AdmissionQueue;
import com.stagecast.relay.core.mesh.Guests;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.WallClocks;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.media.stream.Complaint;
import com.stagecast.relay.media.stream.Homecoming;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.secure.Acceptor;
import com.stagecast.relay.protocol.secure.Caller;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.speak.LeftOff;
import com.stagecast.relay.protocol.speak.Sent;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.function.Consumer;

/** The sessions of a broker's speakers, with or without the floor. It hands each message to the part that acts on it. */
final class Speakers implements Guests {
    private static final int MAX_CONNECTIONS = 100_000;
    private static final int MAX_CONNECTIONS_EACH = 8;
    private static final long BUSY_FOR_NS = 250 * Timing.MS;
    private static final long FORGET_AFTER_NS = 5 * Timing.SECOND;
    private static final long SWEEP_INTERVAL_NS = Timing.SECOND;
    private static final long QUEUE_STEP_NS = 20 * Timing.MS;
    private static final SpeakMessage[] MESSAGES = SpeakMessage.values();

    private final Env env;
    private final Microphones microphones;
    private final WallClocks wallClocks;
    private final Flows flows;
    private final Witness witness;
    private final Homecoming homecoming;
    private final Uplinks uplinks;
    private final Stages stages;
    private final MixDemand mixes;
    private final BrokerRecordings recordings;
    private final SpeakerMessages messages;
    private final LongTokens longTokens;
    private final Statuses statuses;
    private final Authentication authentication;
    private final Long2ObjectMap<Connection> bySession = new Long2ObjectLinkedOpenHashMap<>();
    private final AdmissionQueue queue;
    private long stepAtNs;
    private long sweepAtNs;

    Speakers(
            NodeContext context,
            Mesh mesh,
            Lease lease,
            Airtime airtime,
            Microphones microphones,
            RoomSizes sizes,
            Flows flows,
            Witness witness,
            Homecoming homecoming,
            Stages stages,
            MixDemand mixes,
            BrokerRecordings recordings,
            SpeakerMessages messages,
            Uplinks.Gate gate) {
        this.messages = messages;
        this.recordings = recordings;
        this.mixes = mixes;
        this.stages = stages;
        this.env = context.env();
        this.microphones = microphones;
        wallClocks = mesh.wallClocks();
        this.flows = flows;
        this.witness = witness;
        this.homecoming = homecoming;
        queue = new AdmissionQueue(env, () -> AdmissionQueue.Passage.OPEN);
        uplinks = new Uplinks(env, gate);
        longTokens = new LongTokens(env);
        statuses = new Statuses(
                context, mesh, lease, airtime, microphones, sizes, mixes, bySession.values(), this::disconnect);
        authentication = new Authentication(context, mesh, lease, statuses, longTokens, this::connect);
        flows.readWith(this::onMessage);
    }

    @Override
    public long busyForNs(Caller caller, int opening) {
        return bySession.size() >= MAX_CONNECTIONS ? BUSY_FOR_NS : 0;
    }

    @Override
    public AdmissionQueue queue(boolean hasReceipt) {
        return queue;
    }

    @Override
    public void onHello(Acceptor.Hello opened, Consumer<Boolean> onChecked) {
        authentication.onHello(opened, onChecked);
    }

    @Override
    public void onHelloAgain(long session) {
        Connection connection = bySession.get(session);
        if (connection != null) {
            statuses.claim(connection, connection.session.peer());
        }
        longTokens.ask(session);
    }

    @Override
    public void onDatagram(Address from, int type, long session, Reader datagram) {
        Connection connection = bySession.get(session);
        if (connection == null && type == Datagram.SEALED && longTokens.onDatagram(session, datagram)) {
            return;
        }
        if (connection != null && !takeBack(connection)) {
            return;
        }
        Reader in = connection == null || type != Datagram.SEALED ? null : connection.session.open(datagram);
        if (connection == null || in == null) {
            env.counters().dropped("unknown_session").increment();
            return;
        }
        onMessage(connection, from, in);
    }

    private void onMessage(Connection connection, Address from, Reader in) {
        long now = env.nowNs();
        // It may have ended while the message was on its way from a forwarder.
        if (!connection.equals(bySession.get(connection.session.id())) || !takeBack(connection)) {
            return;
        }
        if (!connection.spend(now)) {
            env.counters().dropped("speaker_too_fast").increment();
            return;
        }
        connection.onHeard(now);
        switch (in.choice(MESSAGES)) {
            case FRAMES -> uplinks.onFrames(connection, in, now);
            case CLOCK -> onClock(connection, from, in, now);
            case PING -> {
                boolean didHear = connection.hears;
                SpeakMessage.Ping ping = SpeakMessage.Ping.read(in);
                connection.onPing(ping, now);
                if (connection.hears && !didHear) {
                    flows.close(connection.microphone.room); // it may be a mixer, to which only the hub passes frames
                    mixes.onRisen(connection.microphone.room);
                }
                statuses.claim(connection, from);
                if (ping.offer() != null) {
                    recordings.onWord(
                            connection,
                            ping.sent(),
                            false,
                            connection.clock.earliestLocalNs(ping.offer().captureUs(), now));
                }
            }
            case VOICE -> uplinks.onMixFor(in.varint(), connection, in, now);
            case SEND -> messages.onSend(connection, SpeakMessage.Send.read(in), now);
            case STUCK -> onComplaint(new Complaint(connection.microphone.room, Mark.read(in), true));
            case TOKEN -> {} // a piece that was asked for twice
            case GOODBYE -> {
                recordings.onWord(connection, Sent.read(in), true, now);
                disconnect(connection);
            }
            case LEFT_OFF -> {
                stages.onLeftOff(connection, LeftOff.read(in));
                disconnect(connection);
                statuses.reconsider(connection.microphone);
            }
            default -> throw new MalformedException("not a message from a speaker");
        }
        connection.flow.resume();
    }

    /** It fails only if a later datagram has overtaken this one, and is being forwarded this very moment. This one is then lost. */
    private boolean takeBack(Connection connection) {
        boolean isOurs = connection.flow.suspend();
        if (!isOurs) {
            env.counters().dropped("broker_behind").increment();
        }
        return isOurs;
    }

    private void onClock(Connection connection, Address from, Reader in, long nowNs) {
        long askedNs = in.u64();
        long readingUs = in.varint();
        long serversMs = in.remaining() > 0 ? in.varint() : 0;
        long toDoorNs = serversMs == 0 ? 0 : in.count() * 1000L;
        if (serversMs != 0 && in.remaining() > 0) {
            connection.nearestCell = in.text();
        }
        connection.onClock(from, askedNs, readingUs, nowNs);
        if (serversMs != 0 && wallClocks.isOwnTrusted()) {
            connection.wall.onAnswer(readingUs, serversMs, toDoorNs, nowNs, env.wallMs());
        } else {
            connection.wall.forget();
        }
        statuses.onEcho(connection, askedNs);
        if (connection.hears) {
            stages.onClock(connection, readingUs);
        }
    }

    long onTick() {
        long now = env.nowNs();
        if (now >= stepAtNs) {
            stepAtNs = now + QUEUE_STEP_NS;
            queue.step(now);
        }
        if (now >= sweepAtNs) {
            sweepAtNs = now + SWEEP_INTERVAL_NS;
            bySession.values().stream()
                    .filter(connection -> now - connection.heardNs > FORGET_AFTER_NS)
                    .toList()
                    .forEach(this::disconnect);
            microphones.forgetUnused();
            messages.forgetRested(now);
            env.counters().get("speakers").set(bySession.size());
        }
        return Math.min(queue.size() > 0 ? stepAtNs : sweepAtNs, statuses.onTick(now));
    }

    /** Brings the records of speakers up to date with what the forwarders have heard. */
    void collect() {
        bySession.values().forEach(each -> each.flow.collect());
    }

    void onComplaint(Complaint complaint) {
        statuses.onComplaint(complaint);
    }

    int connections() {
        return bySession.size();
    }

    private void connect(Session session, SpeakMessage.Hello hello, long room, Claims claims, boolean sureOfRoom) {
        if (bySession.containsKey(session.id())) {
            // Session numbers travel in the clear, so a hello must not be able to take over another's.
            env.counters().dropped("session_taken").increment();
            return;
        }
        Microphone microphone = microphones.of(room, claims.participant());
        if (microphone.connections.size() == MAX_CONNECTIONS_EACH) {
            disconnect(microphone.leastNeeded());
        }
        Connection connection = new Connection(session, claims, hello, microphone, witness, env);
        if (sureOfRoom) {
            connection.confirmRoom();
        }
        microphone.add(connection, env.nowNs());
        bySession.put(session.id(), connection);
        flows.add(connection);
        if (queue.size() > 0) { // only for a genuine speaker, or strangers could keep a broker from being ready

            homecoming.onMoreToCome(env.nowNs());
        }
        statuses.claim(connection, session.peer());
    }

    private void disconnect(Connection connection) {
        flows.remove(connection);
        bySession.remove(connection.session.id());
        statuses.forget(connection);
        connection.microphone.connections.remove(connection);
    }
}
