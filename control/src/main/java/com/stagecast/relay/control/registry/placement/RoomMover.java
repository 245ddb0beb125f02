package com.stagecast.relay.control.registry.placement;

import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.watch.Attendance;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.census.Whereabouts;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Moves a room to a broker that is nearer to its people, one lane at a time. Only the leader is told where they are. */
public final class RoomMover {
    private final RegistryState state;
    private final Catalog catalog;
    private final Distances distances;
    private final Warden warden;
    private final Attendance speakers;

    /** Many rooms are alike, so each kind is weighed once between two calls of {@link #tend}. */
    private final Map<Kind, Optional<Option>> choices = new HashMap<>();

    private record Kind(Whereabouts people, String regionA, String regionB) {}

    private record Option(Slot to, Paths paths) {}

    public RoomMover(RegistryState state, Distances distances, Warden warden, Attendance speakers) {
        this.state = state;
        this.catalog = state.catalog();
        this.distances = distances;
        this.warden = warden;
        this.speakers = speakers;
    }

    public void onMessage(Link from, Reader in) {
        if (from.role() != Role.BROKER) {
            throw new MalformedException("only brokers say where a room's people are");
        }
        while (in.remaining() > 0 && warden.letsRoomsMove()) {
            Room room = catalog.room(in.varint());
            Whereabouts people = Whereabouts.read(in);
            if (room != null && state.mayMove(room)) {
                consider(room, people);
            }
        }
    }

    public void tend() {
        choices.clear();
    }

    private void consider(Room room, Whereabouts people) {
        Node a = catalog.broker(room, Lane.A);
        Node b = catalog.broker(room, Lane.B);
        if (a == null || b == null) {
            return;
        }
        choices.computeIfAbsent(new Kind(people, a.region(), b.region()), this::choose)
                .map(Option::to)
                .filter(_ -> speakers.areAtBothBrokers(room))
                .ifPresent(to -> warden.moveUnlessNeeded(room, to));
    }

    private Optional<Option> choose(Kind kind) {
        return distances
                .paths(kind.people, kind.regionA, kind.regionB)
                .flatMap(now -> catalog.slots().stream()
                        .filter(slot -> !slot.isMain() && state.placement().rooms(slot) < Placer.ROOMS_OF_A_FULL_SLOT)
                        .flatMap(slot -> option(kind, slot).stream())
                        .filter(option -> now.areWorthLeaving(option.paths))
                        .min(Comparator.comparing(Option::paths, Paths.BEST_FIRST)
                                .thenComparingInt(option -> state.placement().rooms(option.to))));
    }

    private Optional<Option> option(Kind kind, Slot to) {
        Node broker = catalog.node(to.broker());
        String staying = to.lane() == Lane.A ? kind.regionB : kind.regionA;
        return broker == null || broker.drainByMs() != 0 || broker.region().equals(staying)
                ? Optional.empty()
                : distances.paths(kind.people, broker.region(), staying).map(paths -> new Option(to, paths));
    }
}
