package com.stagecast.relay.media.reactions;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Batches;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.core.reactions.ReactionMessage;
import com.stagecast.relay.core.reactions.ReactionMessage.Row;
import com.stagecast.relay.core.reactions.RoomSweep;
import com.stagecast.relay.core.reactions.Tallies;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.function.LongConsumer;

/**
 * Sums the rows of a broker's rooms. Once a second it sends each room's totals to its subscribers, and offers the registry the rows
 * that it has not saved. A broker that is new to a room fetches the saved rows, since their voice servers may be gone.
 */
public final class BrokerReactions {
    private static final long OFFER_EVERY_NS = 500 * Timing.MS;
    /** It bounds the work of a registry that has more to save than it can. */
    private static final int MOST_OFFERED = 1000;

    private final Mesh mesh;
    private final Node self;
    private final Publisher bridges;
    private final Tallies tallies = new Tallies();
    /** The rows that the registry may lack, in the order in which they are to be offered. */
    private final SequencedSet<Key> unsaved = new LinkedHashSet<>();

    private final RoomSweep sweep = new RoomSweep(Integer.MAX_VALUE);
    private final LongConsumer publisher = this::publish; // made once, since a tick must not allocate
    private final NavigableSet<Long> rooms = tallies.rooms();
    private final Batches batches = new Batches(Topic.REACTIONS);
    private long offerAtNs;

    private record Key(long room, long source) {}

    public BrokerReactions(Mesh mesh, Node self, Publisher bridges) {
        this.mesh = mesh;
        this.self = self;
        this.bridges = bridges;
    }

    public void onMessage(Link from, Reader in) {
        while (in.remaining() > 0) {
            switch (ReactionMessage.read(in)) {
                case Row row
                when from.role() == Role.BRIDGE -> {
                    if (fits(row) && tallies.add(row)) {
                        unsaved.add(new Key(row.room(), row.source()));
                    }
                }
                case Row saved when from.role() == Role.REGISTRY -> onSaved(saved);
                case ReactionMessage.Totals saved
                when from.role() == Role.REGISTRY -> {
                    if (sum(saved.counts()) > sum(tallies.totals(saved.room()))) {
                        batches.add(from, new ReactionMessage.Fetch(saved.room())::write);
                    }
                }
                default -> throw new MalformedException("not a message about reactions for a broker");
            }
        }
        batches.flush();
    }

    /** Returns when to call again. */
    public long onTick(long nowNs) {
        if (rooms.isEmpty() && unsaved.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long dueNs = sweep.onTick(rooms, nowNs, publisher);
        if (nowNs >= offerAtNs) {
            offerAtNs = nowNs + OFFER_EVERY_NS;
            offer();
        }
        if (!batches.isEmpty()) {
            batches.flush();
        }
        return Math.min(dueNs, offerAtNs);
    }

    private void onSaved(Row saved) {
        if (fits(saved)) {
            tallies.add(saved);
            Row own = tallies.row(saved.room(), saved.source());
            if (own != null && saved.covers(own)) {
                unsaved.remove(new Key(saved.room(), saved.source()));
            }
        }
    }

    private void offer() {
        List<Link> leaders = Mesh.leadersAmong(mesh.links(Role.REGISTRY));
        for (int left = Math.min(unsaved.size(), MOST_OFFERED); left > 0; left--) {
            Key key = unsaved.removeFirst();
            Row row = tallies.row(key.room(), key.source());
            if (row != null) {
                leaders.forEach(leader -> batches.add(leader, row::write));
                unsaved.add(key);
            }
        }
    }

    /** A room that has gone to another broker is kept until it is saved. */
    private void publish(long id) {
        Room room = mesh.catalog().room(id);
        Node broker = room == null ? null : mesh.catalog().broker(room, self.lane());
        if (broker != null && broker.name().equals(self.name())) {
            ReactionMessage.Totals totals = new ReactionMessage.Totals(id, tallies.totals(id));
            for (Link bridge : bridges.subscribers(id)) {
                batches.add(bridge, totals::write);
            }
        } else if (room == null
                || tallies.rows(id).stream().noneMatch(row -> unsaved.contains(new Key(id, row.source())))) {
            tallies.remove(id);
        }
    }

    private boolean fits(Row row) {
        return mesh.catalog().room(row.room()) != null
                && row.fits(mesh.catalog().signals().reactions(row.room()));
    }

    private static long sum(List<Long> counts) {
        return counts.stream().mapToLong(Long::longValue).sum();
    }
}
