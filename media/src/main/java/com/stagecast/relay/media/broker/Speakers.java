package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.Guests;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.token.Bearer;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.media.stream.Homecoming;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.Acceptor;
import com.stagecast.relay.protocol.secure.Caller;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A broker's speakers, with or without the floor: their sessions, their clocks, and the repair of their uplinks. */
final class Speakers implements Guests {
    private static final int MAX_CONNECTIONS = 100_000;
    private static final int MAX_CONNECTIONS_EACH = 8;
    private static final int MAX_CHECKING = 256;
    private static final long BUSY_FOR_NS = 250 * Timing.MS;
    private static final long FORGET_AFTER_NS = 5 * Timing.SECOND;
    private static final long SWEEP_INTERVAL_NS = Timing.SECOND;

    /** Pings cost 15 datagrams a second for each speaker. Among many, most are quiet, and that is more than the audio. */
    private static final int CROWDED_ABOVE = 250;

    /** More frames than this in a row are not a hole to repair: most would be too old. */
    private static final int LONGEST_HOLE = 64;

    private static final SpeakMessage[] MESSAGES = SpeakMessage.values();

    private final NodeContext context;
    private final Env env;
    private final Catalog catalog;
    private final CatalogFeed feed;
    private final Lease lease;
    private final Airtime airtime;
    private final Numbering numbering;
    private final LongTokens longTokens;
    private final Triage triage;
    private final Homecoming homecoming;
    private final Gate gate;
    private final Long2ObjectMap<Connection> bySession = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<Map<String, Microphone>> byRoom = new Long2ObjectLinkedOpenHashMap<>();
    private final Departed departed = new Departed();
    private final Writer out = new Writer();
    private final FrameBuffer frame = new FrameBuffer();
    private final Reminders reminders = new Reminders(each -> inform(each, each.session.peer()));
    private final Round news = new Round(this::inform);
    private final LongConsumer onTurn = this::inform;
    private int checking;
    private boolean turnedAway;
    private long sweepAtNs;

    /** Forwards a frame if its speaker may be heard, and says whether it did. */
    interface Gate {
        boolean admit(long room, String speaker, FrameBuffer frame);
    }

    Speakers(
            NodeContext context,
            Mesh mesh,
            Lease lease,
            Airtime airtime,
            Numbering numbering,
            Triage triage,
            Homecoming homecoming,
            Gate gate) {
        this.context = context;
        this.env = context.env();
        this.catalog = mesh.catalog();
        this.feed = mesh.feed();
        this.lease = lease;
        this.airtime = airtime;
        this.numbering = numbering;
        this.triage = triage;
        this.homecoming = homecoming;
        this.gate = gate;
        longTokens = new LongTokens(env);
        feed.watch(this::onChange);
        numbering.bookmarks.watch(this::inform);
    }

    @Override
    public long busyForNs(Caller caller, int opening) {
        boolean hasQueue = opening + checking >= MAX_CHECKING;
        turnedAway |= hasQueue;
        return hasQueue || bySession.size() >= MAX_CONNECTIONS ? BUSY_FOR_NS : 0;
    }

    @Override
    public void onHello(Acceptor.Hello opened, Consumer<Boolean> onChecked) {
        SpeakMessage.Hello hello = SpeakMessage.Hello.read(new Reader(opened.body()));
        if (hello.tokenBytes() == 0) {
            check(opened.session(), hello, onChecked);
        } else if (hello.tokenBytes() <= SpeakMessage.MAX_TOKEN_BYTES) {
            longTokens.await(opened.session(), hello, whole -> check(opened.session(), whole, onChecked));
        } else {
            onChecked.accept(false);
            refuse(opened.session(), Reason.BAD_TOKEN);
        }
    }

    private void check(Session session, SpeakMessage.Hello hello, Consumer<Boolean> onChecked) {
        if (checking >= MAX_CHECKING) { // only a long token can find it so, and its speaker calls again
            refuse(session, Reason.OVERLOADED);
            return;
        }
        long wallMs = env.wallMs();
        checking++;
        env.offload(() -> SpeakerCheck.of(context, hello, wallMs), SpeakerCheck.FAILED, check -> {
            onChecked.accept(check.bearer().claims() != null);
            feed.whenCurrent(isCurrent -> judge(session, hello, isCurrent ? check : SpeakerCheck.UNJUDGED));
        });
    }

    private void judge(Session session, SpeakMessage.Hello hello, SpeakerCheck check) {
        checking--;
        switch (check.judge(catalog)) {
            case Bearer.Refused(Reason reason) -> {
                // Cut off, this broker may know the name from an ended room, and a removal from that one.
                boolean inDoubt = reason == Reason.REMOVED && !check.isSureOfRoom() && !lease.isHeld(env.nowNs());
                refuse(session, inDoubt ? Reason.UNAVAILABLE : reason);
            }
            case Bearer.Admitted(long room, Claims claims) ->
                connect(session, hello, room, dated(room, claims), check.isSureOfRoom());
        }
    }

    /** With no lease, or no word of the registry, this broker may lack a removal that the token came after, so then the token's own date stands. */
    private Claims dated(long room, Claims claims) {
        boolean isInformed = lease.isHeld(env.nowNs()) && catalog.isUpToDate();
        long datedMs = isInformed ? catalog.admitsFromMs(room, claims.participant()) : claims.issuedAtMs();
        return new Claims(claims.participant(), claims.room(), claims.access(), datedMs, claims.expiresAtMs());
    }

    @Override
    public void onHelloAgain(long session) {
        Connection connection = bySession.get(session);
        if (connection != null) {
            inform(connection);
        }
        longTokens.ask(session);
    }

    @Override
    public void onDatagram(Address from, int type, long session, Reader datagram) {
        long now = env.nowNs();
        Connection connection = bySession.get(session);
        if (connection == null && type == Datagram.SEALED && longTokens.onDatagram(session, datagram)) {
            return;
        }
        if (connection != null && triage.sheds(connection.microphone)) {
            connection.microphone.wasShed = true;
            // Or its backup would take over, for a silence that was this broker's doing.
            connection.heardNs = from.equals(connection.session.peer()) ? now : connection.heardNs;
            return;
        }
        Reader in = connection == null || type != Datagram.SEALED ? null : connection.session.open(datagram);
        if (connection == null || in == null) {
            env.counters().dropped("unknown_session").increment();
            return;
        }
        if (!connection.spend(now)) {
            env.counters().dropped("speaker_too_fast").increment();
            return;
        }
        connection.heardNs = now;
        switch (in.choice(MESSAGES)) {
            case FRAMES -> onFrames(connection, in, now);
            case CLOCK -> {
                long askedNs = in.u64();
                connection.onClock(from, askedNs, in.varint(), now);
                reminders.onEcho(connection, askedNs);
            }
            case PING -> {
                SpeakMessage.Ping ping = SpeakMessage.Ping.read(in);
                connection.onPing(ping);
                claim(connection, ping.base(), from);
            }
            case TOKEN -> {} // a piece that was asked for twice
            case GOODBYE -> disconnect(connection);
            default -> throw new MalformedException("not a message from a speaker");
        }
    }

    long onTick() {
        long now = env.nowNs();
        if (now >= sweepAtNs) {
            sweepAtNs = now + SWEEP_INTERVAL_NS;
            bySession.values().stream()
                    .filter(connection -> now - connection.heardNs > FORGET_AFTER_NS)
                    .toList()
                    .forEach(this::disconnect);
            byRoom.values()
                    .forEach(room ->
                            room.values().stream().filter(this::isUnused).forEach(departed::keep));
            byRoom.values().removeIf(room -> room.values().removeIf(this::isUnused) && room.isEmpty());
            env.counters().get("speakers").set(bySession.size());
        }
        long opensAtNs = airtime.onTick(onTurn);
        return Math.min(Math.min(sweepAtNs, opensAtNs), Math.min(reminders.onTick(now), news.step()));
    }

    int connections() {
        return bySession.size();
    }

    /** Gives each microphone, and whether it is its room's turn to be heard. */
    void forEachMicrophone(BiConsumer<Microphone, Boolean> action) {
        byRoom.forEach((id, microphones) -> {
            Room room = catalog.room(id);
            if (room != null) {
                String holder = airtime.speakerOf(room);
                microphones.forEach((name, microphone) -> action.accept(microphone, name.equals(holder)));
            }
        });
    }

    private void connect(Session session, SpeakMessage.Hello hello, long room, Claims claims, boolean sureOfRoom) {
        if (bySession.containsKey(session.id())) {
            // Session numbers travel in the clear, so a hello must not be able to take over another's.
            env.counters().dropped("session_taken").increment();
            return;
        }
        Microphone microphone = byRoom.computeIfAbsent(room, _ -> new LinkedHashMap<>())
                .computeIfAbsent(
                        claims.participant(), name -> new Microphone(room, name, departed.take(room, name), numbering));
        if (microphone.connections.size() == MAX_CONNECTIONS_EACH) {
            disconnect(microphone.leastNeeded());
        }
        Connection connection = new Connection(session, claims, hello, microphone, env.nowNs());
        if (sureOfRoom) {
            connection.confirmRoom();
        }
        microphone.add(connection);
        bySession.put(session.id(), connection);
        if (turnedAway) { // not at the refusal itself, or strangers could keep a broker from being ready
            turnedAway = false;
            homecoming.onMoreToCome(env.nowNs());
        }
        claim(connection, hello.base(), session.peer());
    }

    private void claim(Connection connection, long base, Address from) {
        Microphone microphone = connection.microphone;
        microphone.claim(connection, Math.min(base, Frame.MAX_SEQUENCE), mayRaise(connection), env.nowNs());
        if (connection.hello.yields() || !microphone.isKeptOut(connection, env.nowNs())) {
            inform(connection, from);
        } else {
            end(connection, from, Reason.REPLACED);
        }
    }

    /** A source that was replaced must not be raised above its successor by a broker that merely does not hear that one. */
    private boolean mayRaise(Connection connection) {
        return !connection.mayBeReplaced && lease.isHeld(env.nowNs()) && numbering.carries(connection.microphone.room);
    }

    private void onFrames(Connection connection, Reader in, long now) {
        Microphone microphone = connection.microphone;
        if (!microphone.isLive(connection)) {
            env.counters().dropped("replaced_source").increment();
            return;
        }
        while (in.remaining() > 0) {
            frame.read(in, connection.clock, now);
            if (!microphone.isNew(frame) || !connection.spend(now)) {
                continue;
            }
            if (gate.admit(microphone.room, microphone.speaker, frame)) {
                long hole = frame.sequence() - microphone.nextDue();
                if (hole > 0 && hole <= LONGEST_HOLE && !frame.startsTake() && !microphone.wasShed) {
                    SpeakMessage.MISSING.start(out).varint(microphone.nextDue());
                    connection.session.send(env, out.varint(frame.sequence() - 1));
                }
                microphone.onAdmitted(frame);
            } else {
                microphone.onRefused(frame);
            }
        }
    }

    private void onChange(CatalogFeed.Change change) {
        Entry entry = change.entry();
        if (entry instanceof Room room) {
            inform(room.id());
        } else if (entry instanceof RemovedParticipant removed) {
            inform(byRoom.getOrDefault(removed.room(), Map.of()).get(removed.participant()));
        } else if (entry == null || entry instanceof Slot) {
            news.start(bySession.values());
        }
    }

    /** A room may have thousands of speakers, and its floor is news only to those who gain or lose it. */
    private void inform(long id) {
        Room room = catalog.room(id);
        for (Microphone microphone : byRoom.getOrDefault(id, Map.of()).values()) {
            if (microphone.wasToldOfFloor || (room != null && airtime.concerns(room, microphone.speaker))) {
                microphone.wasToldOfFloor = false;
                inform(microphone);
            }
        }
    }

    private void inform(@Nullable Microphone microphone) {
        if (microphone != null) {
            List.copyOf(microphone.connections).forEach(this::inform);
        }
    }

    private void inform(Connection connection) {
        reminders.onNews(connection, env.nowNs());
        inform(connection, connection.session.peer());
    }

    /** A ping is as long as any status, so the answer to one may go to an address that has proved nothing. */
    private void inform(Connection connection, Address to) {
        Microphone microphone = connection.microphone;
        Room room = catalog.room(microphone.room);
        if (room == null) {
            // One that may have meant the next room of that name shows its pass again, and is judged afresh.
            end(connection, to, connection.isSureOfRoom() ? Reason.ROOM_ENDED : Reason.UNAVAILABLE);
            return;
        }
        if (isRemoved(room.id(), connection.claims)) {
            end(connection, to, Reason.REMOVED);
            return;
        }
        if (lease.isRenewedSince(connection.openedNs)) {
            connection.confirmRoom();
        }
        microphone.recall();
        microphone.wasToldOfFloor |= airtime.concerns(room, microphone.speaker);
        Airtime.Standing standing = airtime.standing(room, microphone.speaker);
        SpeakMessage.Status status = new SpeakMessage.Status(
                env.nowNs(),
                standing.version(),
                standing.grant(),
                microphone.isLive(connection) ? microphone.baseFor(standing.grant(), mayRaise(connection)) : 0,
                microphone.highest(),
                brokerOf(room, Lane.A),
                brokerOf(room, Lane.B),
                connection.pass(context),
                mayRest(connection),
                room.id(),
                lease.isHeld(env.nowNs()) && microphone.isKeptOut(connection, env.nowNs()),
                microphone.newestMediaUs(),
                lease.isHeld(env.nowNs()));
        connection.session.sendTo(env, to, status.write(out));
        connection.onStatusSent(to, status.askedNs());
    }

    /** Not with a twin, which must notice its death at once, nor before its frames can be dated. */
    private boolean mayRest(Connection connection) {
        return bySession.size() > CROWDED_ABOVE
                && connection.microphone.connections.size() == 1
                && connection.clock.isKnown();
    }

    private @Nullable Address brokerOf(Room room, Lane lane) {
        Node broker = catalog.broker(room, lane);
        return broker == null ? null : broker.addressOf(Role.BROKER);
    }

    private boolean isRemoved(long room, Claims claims) {
        return catalog.isRemoved(room, claims.participant(), claims.issuedAtMs());
    }

    /** The holder's sequences are kept however long they stay away, for they return under the same grant. */
    private boolean isUnused(Microphone microphone) {
        Room room = catalog.room(microphone.room);
        return microphone.connections.isEmpty()
                && (room == null || !room.floor().speaker().equals(microphone.speaker));
    }

    private void end(Connection connection, Address to, Reason reason) {
        refuse(connection.session, to, reason);
        disconnect(connection);
    }

    private void refuse(Session session, Reason reason) {
        refuse(session, session.peer(), reason);
    }

    private void refuse(Session session, Address to, Reason reason) {
        env.counters().get("speakers_refused_total").increment();
        session.sendTo(env, to, SpeakMessage.REFUSED.start(out).choice(reason));
    }

    private void disconnect(Connection connection) {
        bySession.remove(connection.session.id());
        reminders.forget(connection);
        news.forget(connection);
        connection.microphone.connections.remove(connection);
    }
}
