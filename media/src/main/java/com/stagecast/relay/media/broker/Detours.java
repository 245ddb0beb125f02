package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.MixKind;
import com.stagecast.relay.core.catalog.Moves;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.census.Whereabouts;
import com.stagecast.relay.core.mesh.Batches;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells the registry's leader where a room's people are, if it is a main room, or some listener hears some speaker by way of a third region. Both brokers
 * know that, so only the one in lane A says it.
 */
final class Detours {
    /** A speaker that is this near to both brokers names no cell. */
    private static final long NEAR_NS = 20 * Timing.MS;

    /** News is told at this many roll calls running, since the room may have to wait for its move. */
    private static final int REPEATS = 4;

    /** Most rooms that are still told of by then have no better place. */
    private static final int THEN_EVERY_CALLS = 10;

    private final Mesh mesh;
    private final Catalog catalog;
    private final Node self;
    private final Microphones microphones;
    private final Publisher bridges;
    private final MixDemand mixes;
    private final Batches reports = new Batches(Topic.WHEREABOUTS);
    private final Long2ObjectMap<Told> told = new Long2ObjectOpenHashMap<>();
    private boolean hasChoice;
    private long calls;

    private record Told(Whereabouts people, Moves moves, long sinceCall) {}

    Detours(Mesh mesh, Node self, Microphones microphones, Publisher bridges, MixDemand mixes) {
        this.mesh = mesh;
        this.catalog = mesh.catalog();
        this.self = self;
        this.microphones = microphones;
        this.bridges = bridges;
        this.mixes = mixes;
        mesh.feed().watch(change -> {
            if (hasChoice
                    && change.entry() instanceof Room room
                    && !room.floor().pending()) {
                review(room.id());
            }
        });
    }

    void onRollCall() {
        calls++;
        // With brokers in two regions, every room has one in each.
        hasChoice = self.lane() == Lane.A
                && catalog.nodes(Role.BROKER).stream()
                                .map(Node::region)
                                .distinct()
                                .count()
                        > 2;
        told.keySet().retainAll(microphones.rooms());
        if (hasChoice) {
            microphones.rooms().forEach(this::review);
        }
    }

    void flush() {
        reports.flush();
    }

    private void review(long id) {
        Room room = catalog.room(id);
        // Another broker may have no place for a mix that is made on demand.
        Whereabouts people =
                room == null || (MixKind.of(room) == MixKind.ON_DEMAND && mixes.isMixed(room)) ? null : peopleOf(room);
        if (room == null || people == null) {
            told.remove(id);
            return;
        }
        Told last = told.get(id);
        if (last == null || !last.people.equals(people) || !last.moves.equals(room.moves())) {
            last = new Told(people, room.moves(), calls);
            told.put(id, last);
        }
        if (calls - last.sinceCall < REPEATS || (calls + id) % THEN_EVERY_CALLS == 0) {
            for (Link leader : Mesh.leadersAmong(mesh.links(Role.REGISTRY))) {
                reports.add(leader, out -> people.write(out.varint(id)));
            }
        }
    }

    /** Null if every path is direct, or a speaker has not said where it is. */
    private @Nullable Whereabouts peopleOf(Room room) {
        Node own = catalog.broker(room, Lane.A);
        Node other = catalog.broker(room, Lane.B);
        if (own == null || other == null || !own.name().equals(self.name())) {
            return null;
        }
        Predicate<String> isDirect =
                region -> !room.isMain() && (region.equals(own.region()) || region.equals(other.region()));
        Set<String> listeners = new TreeSet<>();
        for (Link bridge : bridges.subscribers(room.id())) {
            listeners.add(regionOf(bridge.node()));
        }
        if (room.isMain()) { // it should be in place before its crowd comes, and both of its lanes count
            catalog.nodes(Role.BRIDGE).stream()
                    .filter(bridge -> room.seatsIn(bridge.cell()))
                    .forEach(bridge -> listeners.add(bridge.region()));
        }
        if (listeners.stream().allMatch(isDirect)) {
            return null;
        }
        Set<String> onAir = new TreeSet<>();
        Set<String> speakers = new TreeSet<>();
        for (Microphone microphone : microphones.in(room.id())) {
            for (Connection connection :
                    microphone.speaker.equals(Names.STAGE) ? List.<Connection>of() : microphone.connections) {
                String region = regionOf(connection, own);
                speakers.add(region);
                if (room.givesFloorTo(microphone.speaker)) {
                    onAir.add(region);
                }
            }
        }
        Whereabouts people = new Whereabouts(List.copyOf(onAir), List.copyOf(speakers), List.copyOf(listeners));
        List<String> regions = people.regions();
        return speakers.stream().allMatch(isDirect) || regions.contains("") || regions.size() > Whereabouts.MOST_REGIONS
                ? null
                : people;
    }

    /** Empty if it is not known, here and below. */
    private String regionOf(Connection connection, Node own) {
        if (!connection.hello.origin().node().isEmpty()) {
            return regionOf(connection.hello.origin().node());
        }
        List<Node> doors = catalog.nodes(Role.VOICE, connection.nearestCell);
        if (!doors.isEmpty()) {
            return doors.getFirst().region();
        }
        return connection.clock.isKnown() && connection.clock.bestRttNs() <= NEAR_NS ? own.region() : "";
    }

    private String regionOf(String name) {
        Node node = catalog.node(name);
        return node == null ? "" : node.region();
    }
}
