package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.media.stream.Testifier;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Ledger} for each recorded room. What those say goes to the lane's bridges, and also by way of the room's other broker, so
 * recorders that lack one lane still learn what it has carried.
 */
final class Ledgers {
    /** Recorders need an account of the time up to the stop. */
    static final long RUN_ON_NS = 3 * Timing.SECOND;

    private final Env env;
    private final Mesh mesh;
    private final Node self;
    private final Lease lease;
    private final Microphones microphones;
    private final Testifier toBridges;
    private final List<Testifier> hearers;
    private final Inquest inquest;
    private final Long2ObjectMap<Ledger> byRoom = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2LongMap stoppedNs = new Long2LongOpenHashMap();
    private long leaseEndsNs;
    private long unleasedAtNs;
    private long calledNs;

    Ledgers(Env env, Mesh mesh, Node self, Lease lease, Microphones microphones, Publisher bridges) {
        this.env = env;
        this.mesh = mesh;
        this.self = self;
        this.lease = lease;
        this.microphones = microphones;
        toBridges = new Testifier(env, bridges::subscribers);
        hearers = List.of(toBridges, new Testifier(env, this::otherBrokerOf));
        inquest = new Inquest(mesh, self.lane());
        mesh.on(Topic.LULLS, this::onLulls);
        stoppedNs.defaultReturnValue(Long.MAX_VALUE);
        mesh.feed().watch(this::onChange);
    }

    /** Null unless the room is being recorded, or just was. */
    @Nullable
    Ledger of(long room) {
        return byRoom.get(room);
    }

    /** The holder's datagrams were dropped unopened. They may have been its last words, of which no later number would tell. */
    void onShed(long room, long untilNs) {
        Ledger ledger = of(room);
        if (ledger != null) {
            ledger.doubtUntil(untilNs);
        }
    }

    void onOtherLanesWord(Link from, Reader in) {
        toBridges.relay(from, in);
        toBridges.flush();
    }

    void onTick(long nowNs) {
        unleasedAtNs = nowNs >= leaseEndsNs ? nowNs : unleasedAtNs;
        leaseEndsNs = lease.askedNs() + Timing.BROKER_LEASE_NS;
    }

    /** For each roll call, once the flows have been collected. A broker answers for no time in which it lacked a lease. */
    void testify(long nowNs) {
        byRoom.keySet().removeIf((long room) -> stoppedNs.get(room) < nowNs - RUN_ON_NS);
        stoppedNs.keySet().retainAll(byRoom.keySet());
        if (unleasedAtNs > calledNs) {
            byRoom.values().forEach(ledger -> ledger.doubtUntil(unleasedAtNs));
        }
        calledNs = nowNs;
        byRoom.values().forEach(ledger -> ledger.testify(nowNs, hearers));
        hearers.forEach(Testifier::flush);
        List<Long> inherited = byRoom.values().stream()
                .filter(ledger -> ledger.wasTakenOverSince(nowNs - RUN_ON_NS))
                .map(ledger -> ledger.room().id())
                .toList();
        inquest.ask(inherited, nowNs);
    }

    private void onLulls(Link from, Reader in) {
        inquest.onAnswer(from, in, env.nowNs(), hearers);
        hearers.forEach(Testifier::flush);
    }

    private void onChange(CatalogFeed.Change change) {
        long now = env.nowNs();
        if (change.entry() == null) {
            byRoom.values().forEach(ledger -> ledger.doubtUntil(now));
            List.copyOf(byRoom.keySet()).forEach(room -> review(room, false));
            mesh.catalog().recordings().values().forEach(recording -> review(recording.room(), false));
        } else if (change.entry() instanceof Slot) {
            byRoom.values().forEach(ledger -> ledger.onSlots(now));
        } else if (change.entry() instanceof Room room) {
            Recording recording = mesh.catalog().recording(room.options().recording());
            review(
                    room.id(),
                    recording != null
                            && recording.fromCreation()
                            && room.floor().equals(Floor.FREE));
        } else if (change.before() != null) {
            review(change.before().id(), false);
        }
    }

    private void review(long id, boolean isNewRoom) {
        Room room = mesh.catalog().room(id);
        Ledger ledger = of(id);
        if (ledger != null) {
            ledger.onRoom(room == null ? ledger.room().with(Floor.FREE) : room, env.nowNs());
        }
        if (room != null && room.options().recording() != 0) {
            stoppedNs.remove(id);
            byRoom.computeIfAbsent(id, _ -> new Ledger(mesh, self, microphones, room, isNewRoom, env.nowNs()));
        } else if (ledger != null) {
            stoppedNs.put(id, Math.min(stoppedNs.get(id), env.nowNs()));
        }
    }

    private Link[] otherBrokerOf(long room) {
        Link link = mesh.link(byRoom.get(room).otherBroker(), Role.BROKER);
        return link == null ? new Link[0] : new Link[] {link};
    }
}
