package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.media.stream.Complaint;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.speak.Cue;
import com.stagecast.relay.protocol.speak.Lateness;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Tells each speaker where it stands, in answer to its pings and when that changes, or that its session is over. */
final class Statuses {
    /** Pings cost 15 datagrams a second for each speaker. Among many, most are quiet, and that is more than the audio. */
    private static final int CROWDED_ABOVE = 250;

    private final NodeContext context;
    private final Env env;
    private final Catalog catalog;
    private final Lease lease;
    private final Airtime airtime;
    private final CalledOffCues calledOff;
    private final Microphones microphones;
    private final RoomSizes sizes;
    private final MixDemand mixes;
    private final Collection<Connection> connections;
    private final Consumer<Connection> disconnect;
    private final Writer out = new Writer();
    private final Reminders reminders = new Reminders(each -> inform(each, each.session.peer()));
    private final Round news = new Round(this::inform);
    private final LongConsumer onTurn = this::inform;

    /** {@code connections} is a live view of the broker's. */
    Statuses(
            NodeContext context,
            Mesh mesh,
            Lease lease,
            Airtime airtime,
            Microphones microphones,
            RoomSizes sizes,
            MixDemand mixes,
            Collection<Connection> connections,
            Consumer<Connection> disconnect) {
        this.context = context;
        this.env = context.env();
        this.catalog = mesh.catalog();
        this.lease = lease;
        this.airtime = airtime;
        this.microphones = microphones;
        this.sizes = sizes;
        this.mixes = mixes;
        this.connections = connections;
        this.disconnect = disconnect;
        calledOff = new CalledOffCues(mesh); // it must see each change before the speakers are told
        mesh.feed().watch(this::onChange);
        microphones.onCheckpoint(this::reconsider);
    }

    /** Returns when to call again. */
    long onTick(long nowNs) {
        return Math.min(airtime.onTick(onTurn), Math.min(reminders.onTick(nowNs), news.step()));
    }

    void onEcho(Connection connection, long askedNs) {
        reminders.onEcho(connection, askedNs);
    }

    void forget(Connection connection) {
        reminders.forget(connection);
        news.forget(connection);
    }

    /** Puts the connection's source on air if it may be, and answers it. */
    void claim(Connection connection, Address from) {
        Microphone microphone = connection.microphone;
        if (microphone.mustWait(connection, env.nowNs())) {
            return;
        }
        microphone.claim(connection, lease, env.nowNs());
        if (connection.hello.yields() || !microphone.isKeptOut(connection, env.nowNs())) {
            inform(connection, from);
        } else {
            end(connection, from, Reason.REPLACED);
        }
    }

    /** Numbers the holder's live source above a mark that keeps it out, as far as that can be believed. */
    void onComplaint(Complaint complaint) {
        for (Microphone each : microphones.in(complaint.room())) {
            if (!complaint.ofClient()) {
                each.onMissed(env.nowNs());
            }
            if (each.wasAiredUnder(complaint.mark().grant()) && each.onComplaint(complaint, lease, env.nowNs())) {
                reconsider(each);
            }
        }
    }

    /** In the order in which they came. One that has had its answer and fallen silent must not take the air. */
    void reconsider(Microphone microphone) {
        for (Connection each : List.copyOf(microphone.connections)) {
            if (!each.wasAnswered || each.isAlive(env.nowNs())) {
                reminders.onNews(each, env.nowNs());
                claim(each, each.session.peer());
            }
        }
    }

    private void onChange(CatalogFeed.Change change) {
        Entry entry = change.entry();
        if (entry instanceof Room room) {

            if (change.before() != null && !change.before().moves().equals(room.moves())) {
                List.copyOf(microphones.in(room.id())).forEach(this::inform);
            } else if (!changesNothingYet(change.before(), room)) {
                inform(room.id());
            }
        } else if (entry instanceof RemovedParticipant removed) {
            inform(microphones.find(removed.room(), removed.participant()));
        } else if (entry instanceof Slot slot) {
            news.start(connections.stream()
                    .filter(each -> uses(each.microphone, slot))
                    .toList());

        } else if (entry == null) {
            news.start(connections);
        }
    }

    /** A notice with no cue is no news to speakers until it is scheduled. */
    private static boolean changesNothingYet(@Nullable Room before, Room room) {
        return before != null
                && room.notice().isGiven()
                && !room.notice().isScheduled()
                && !room.notice().isCued()
                && !before.notice().isCued()
                && before.equalsButForFloor(room);
    }

    private boolean uses(Microphone microphone, Slot slot) {
        Room room = catalog.room(microphone.room);
        return room != null && room.slot(slot.lane()) == slot.id();
    }

    /** A room may have thousands of speakers, and its floor is news only to those who gain or lose it. */
    private void inform(long id) {
        Room room = catalog.room(id);
        for (Microphone microphone : microphones.in(id)) {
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

    void inform(Connection connection) {
        reminders.onNews(connection, env.nowNs());
        inform(connection, connection.session.peer());
    }

    /** A ping is as long as any status, so the answer to one may go to an address that has proved nothing. */
    private void inform(Connection connection, Address to) {
        Microphone microphone = connection.microphone;
        Room room = catalog.room(microphone.room);
        if (room == null && connection.isSureOfRoom() && env.nowNs() < microphone.heardOutUntilNs) {
            refuse(connection.session, to, Reason.ROOM_ENDED);

            return;
        }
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
        if (microphone.mustWait(connection, env.nowNs())) {
            return;
        }
        boolean hasOrGetsTheFloor = airtime.concerns(room, microphone.speaker);
        microphone.wasToldOfFloor |= hasOrGetsTheFloor;
        Stage.Voice voice = room.stage().voice(microphone.speaker);
        microphone.trackGrant = voice == null ? 0 : Track.grantOf(voice.id());
        microphone.isMixed =
                voice != null && room.stageWithFloor().voice(microphone.speaker) != null && mixes.isMixed(room);
        microphone.patienceNs = hasOrGetsTheFloor ? Triage.patienceNs(room, sizes) : Triage.WITHOUT_FLOOR_NS;
        connection.flow.patienceNs = microphone.patienceNs;
        if (hasOrGetsTheFloor && connection.clock.isKnown()) {
            airtime.onRoundTrip(room.id(), microphone.speaker, connection.clock.bestRttNs());
            if (voice != null) {
                airtime.onRoundTrip(room.id(), Names.STAGE, connection.clock.bestRttNs());
            }
        }
        Airtime.Standing standing = airtime.standing(room, microphone.speaker);
        SpeakMessage.Status status = new SpeakMessage.Status(
                env.nowNs(),
                standing.version(),
                standing.grant(),
                microphone.baseOf(connection, env.nowNs()),
                microphone.highest(),
                brokerOf(room, Lane.A, to),
                brokerOf(room, Lane.B, to),
                connection.pass(context),
                mayRest(connection),
                room.id(),
                lease.isHeld(env.nowNs()) && microphone.isKeptOut(connection, env.nowNs()),
                microphone.newestMediaUs(),
                lease.isHeld(env.nowNs()),
                otherAddressOf(room, Lane.A, to),
                otherAddressOf(room, Lane.B, to),
                connections.size() > CROWDED_ABOVE && !room.isMain(),
                connection.statesLevels && voice != null,
                connection.knowsMessages && catalog.hasLevel(Levels.MESSAGES),
                to.equals(connection.session.peer()) ? forecast(room, connection) : null);
        connection.session.sendTo(env, to, status.write(out));
        connection.onStatusSent(to, status);
        if (microphone.isMixed && connection.offers && connection.arrival.isLate(Lateness.IN_TIME_FOR_MIX_NS)) {
            connection.session.send(env, SpeakMessage.LATE.start(out));
        }
    }

    /** Only a voice server binds a source to a grant, so applications get nothing that their protocol lacks. */
    private SpeakMessage.@Nullable Forecast forecast(Room room, Connection connection) {
        String speaker = connection.microphone.speaker;
        SpeakMessage.Forecast forecast = airtime.forecast(room, speaker);
        long heldSince = connection.hello.origin().node().isEmpty() ? 0 : calledOff.heldSince(room.id(), speaker);
        if (heldSince == 0) {
            return forecast;
        }
        return forecast == null
                ? new SpeakMessage.Forecast(catalog.version(), Cue.NONE, 0, heldSince)
                : new SpeakMessage.Forecast(forecast.version(), forecast.cue(), forecast.inMs(), heldSince);
    }

    /** Not with a twin, which must notice its death at once, nor before its frames can be dated. */
    private boolean mayRest(Connection connection) {
        return connections.size() > CROWDED_ABOVE
                && (connection.microphone.connections.size() == 1
                        || connection.microphone.isSoleApplication(connection))
                && connection.clock.isKnown();
    }

    private @Nullable Address brokerOf(Room room, Lane lane, Address speaker) {
        Node broker = catalog.broker(room, lane);
        return broker == null ? null : broker.addressFor(speaker, Role.BROKER);
    }

    private @Nullable Address otherAddressOf(Room room, Lane lane, Address speaker) {
        Node broker = catalog.broker(room, lane);
        if (broker == null || broker.otherAddresses().isEmpty()) {
            return null;
        }
        Address other = broker.otherAddresses().getFirst();
        return broker.addressFor(other.isIpv4() == speaker.isIpv4() ? broker.address() : other, Role.BROKER);
    }

    private boolean isRemoved(long room, Claims claims) {
        return catalog.isRemoved(room, claims.participant(), claims.issuedAtMs());
    }

    private void end(Connection connection, Address to, Reason reason) {
        refuse(connection.session, to, reason);
        disconnect.accept(connection);
    }

    void refuse(Session session, Reason reason) {
        refuse(session, session.peer(), reason);
    }

    private void refuse(Session session, Address to, Reason reason) {
        env.counters().get("speakers_refused_total").increment();
        session.sendTo(env, to, SpeakMessage.REFUSED.start(out).choice(reason));
    }
}
