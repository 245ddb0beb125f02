package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Mailbox;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Steering;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The hub's side of its {@link Forwarder}s. It closes each {@link Flow} when its room, its slot or its subscribers change. */
final class Flows {
    /** Datagrams from one forwarder that wait for the hub: some tens of milliseconds of its work. */
    private static final int MOST_WAITING = 4096;

    /** A hub that is behind must still get frames that are young enough to admit, or it would open no flow and stay behind. */
    private static final long LONGEST_WAIT_NS = 150 * Timing.MS;

    private final Env env;
    private final Catalog catalog;
    private final Lane lane;
    private final Publisher bridges;
    private final BrokerRecordings recordings;
    private final List<Shard> shards = new ArrayList<>();
    private final Map<String, List<Flow>> byRoomName = new LinkedHashMap<>();
    private final Counter shed;
    private final Counter malformed;
    private final Mesh mesh;

    /** Null if the forwarders have threads of their own. */
    private final @Nullable Forwarder onHubThread;

    private MessageReader speakers = (_, _, _) -> {};
    private volatile long lingerNs;

    /** Acts on a message that a forwarder has opened. */
    interface MessageReader {
        void onMessage(Connection connection, Address from, Reader message);
    }

    private record Shard(Forwarder forwarder, Mailbox mailbox) {}

    /** With one thread, the only forwarder shares the hub's. */
    Flows(Env env, int threads, Mesh mesh, Lane lane, Lease lease, Publisher bridges, BrokerRecordings recordings) {
        this.env = env;
        this.mesh = mesh;
        this.catalog = mesh.catalog();
        this.lane = lane;
        this.bridges = bridges;
        this.recordings = recordings;
        shed = env.counters().dropped("broker_behind");
        malformed = env.counters().dropped("malformed");
        Triage triage = new Triage(env);
        if (threads == 1) {
            env.readNodesFirst();
            onHubThread = new Forwarder(
                    env, 0, lane, lease, mesh.feed().removals(), triage, new ToHub(env, () -> Mailbox.DIRECT));
            shards.add(new Shard(onHubThread, Mailbox.DIRECT));
        } else {
            onHubThread = null;
            for (Env.Branch branch : env.branch(threads)) {
                Forwarder forwarder = new Forwarder(
                        branch.env(),
                        shards.size() + 1,
                        lane,
                        lease,
                        mesh.feed().removals(),
                        triage.on(branch.env()),
                        new ToHub(branch.env(), () -> Mailbox.to(env)));
                shards.add(new Shard(forwarder, Mailbox.to(branch.env())));
                branch.start().accept(forwarder);
            }
        }
        mesh.feed().watch(change -> onChange(change.entry()));
        bridges.watch(this::close);
    }

    /** The next frame of each of the room's speakers goes to the hub. */
    void close(long id) {
        Room room = catalog.room(id);
        if (room != null) {
            close(room.name());
        }
    }

    void closeAll() {
        closeAll(_ -> true);
    }

    void readWith(MessageReader reader) {
        speakers = reader;
    }

    void add(Connection connection) {
        long session = connection.session.id();
        Shard shard = shardOf(session);
        shard.mailbox().send(() -> shard.forwarder().add(session, connection.flow));
    }

    void remove(Connection connection) {
        connection.flow.close();
        long session = connection.session.id();
        Shard shard = shardOf(session);
        shard.mailbox().send(() -> shard.forwarder().remove(session));
    }

    /** @param voice null for a lone holder */
    void open(Flow flow, Room room, Stage.@Nullable Voice voice, Tenures.Tenure tenure, long epoch) {
        List<Flow> open = byRoomName.computeIfAbsent(room.name(), _ -> new ArrayList<>(1));
        for (int i = open.size() - 1; i >= 0; i--) {
            if (voice == null || open.get(i).connection.microphone.speaker.equals(voice.participant())) {
                open.remove(i).close();
            }
        }
        open.add(flow);

        flow.open(
                voice == null ? room.floor().grant() : voice.grant(),
                voice == null ? null : new TrackLabel(voice, room.floor().grant()),
                tenure,
                epoch,
                bridges.subscribers(room.id()),
                voice != null ? null : recordings.of(room.id()));
    }

    /** For the hub's own sockets. */
    void onDatagram(Address from, Reader datagram) {
        (onHubThread == null ? mesh : onHubThread).onDatagram(from, datagram);
    }

    long onTick() {
        if (lingerNs != bridges.lingerNs()) {
            lingerNs = bridges.lingerNs();
        }
        return onHubThread == null ? Long.MAX_VALUE : onHubThread.onTick();
    }

    private void onChange(@Nullable Entry entry) {
        switch (entry) {
            case null -> closeAll();
            case Room room -> close(room.name());
            case Slot slot -> closeAll(room -> room.slot(lane) == slot.id());
            case Entry.Removal(Entry.Removal.Kind kind, String name)
            when kind == Entry.Removal.Kind.ROOM -> close(name);
            default -> {}
        }
    }

    private void close(String room) {
        List<Flow> open = byRoomName.remove(room);
        if (open != null) {
            open.forEach(Flow::close);
        }
    }

    private void closeAll(Predicate<Room> which) {
        for (String name : List.copyOf(byRoomName.keySet())) {
            Room room = catalog.room(name);
            if (room == null || which.test(room)) {
                close(name);
            }
        }
    }

    /** A speaker may steer itself to the hub's socket. Its flow then sees no datagram, and the hub does all the work. */
    private Shard shardOf(long session) {
        Reader head = new Reader(new Writer().u8(Datagram.SEALED).u64(session).toBytes());
        return shards.get(Math.max(0, Steering.socketOf(head, shards.size()) - 1));
    }

    private final class ToHub implements Forwarder.Hub {
        private final Env thread;
        private final Mailbox ofIdle;
        private final Mailbox ofHolders;
        private final Mailbox ofMainRooms;

        ToHub(Env thread, Supplier<Mailbox> mailboxes) {
            this.thread = thread;
            ofIdle = mailboxes.get();
            ofHolders = mailboxes.get();
            ofMainRooms = mailboxes.get();
        }

        @Override
        public void onDatagram(@Nullable Flow flow, Address from, Reader whole) {
            if (ofIdle.isDirect()) {
                mesh.onDatagram(from, whole);
            } else {
                mail(flow, from, whole, copy -> mesh.onDatagram(from, copy));
            }
        }

        @Override
        public void onMessage(Connection connection, Address from, Reader whole) {
            if (!ofIdle.isDirect()) {
                mail(connection.flow, from, whole, copy -> speakers.onMessage(connection, from, copy));
                return;
            }
            try {
                speakers.onMessage(connection, from, whole);
            } catch (MalformedException e) {
                malformed.increment();
            }
        }

        @Override
        public void onHole(Connection connection, long first, long last) {
            if (ofHolders.size() < MOST_WAITING) {
                ofHolders.send(() -> Uplinks.askAgain(env, connection, first, last));
            }
        }

        @Override
        public long lingerNs() {
            return lingerNs
                    * Math.min(
                            shards.size(), 2); // each thread sees fewer frames, so it takes longer to fill a datagram
        }

        private void mail(@Nullable Flow flow, Address from, Reader whole, Consumer<Reader> read) {
            boolean isMain = flow != null && Triage.isNeverShed(flow.patienceNs);
            boolean holds = flow != null && flow.patienceNs > Triage.WITHOUT_FLOOR_NS;
            Mailbox queue = isMain ? ofMainRooms : holds ? ofHolders : ofIdle;
            if (queue.size() >= MOST_WAITING) {
                drop(flow, from, thread.nowNs());
                return;
            }
            Reader copy = new Reader(whole.raw(whole.remaining()));
            long readByNs = isMain ? Long.MAX_VALUE : thread.nowNs() + LONGEST_WAIT_NS;
            queue.send(() -> {
                if (env.nowNs() > readByNs) {
                    drop(flow, from, env.nowNs());
                    return;
                }
                try {
                    read.accept(copy);
                } catch (MalformedException e) {
                    malformed.increment();
                }
            });
        }

        private void drop(@Nullable Flow flow, Address from, long nowNs) {
            shed.increment();
            if (flow != null) {
                flow.onShed(from, nowNs);
            }
        }
    }
}
