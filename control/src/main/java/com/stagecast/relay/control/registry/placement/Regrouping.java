package com.stagecast.relay.control.registry.placement;

import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.Fence;
import com.stagecast.relay.control.registry.state.Placement;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.MixKind;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Takes some of a slot's rooms to another slot: main rooms away from standard ones, or rooms whose lanes share a region where moving
 * their whole slot would only do the same to its other rooms. Both slots' brokers are deposed, the rooms change slots as the two
 * barriers pass, and each broker gets its slot back.
 *
 * <p>Only the leader knows of it. If that changes meanwhile, the barriers pass one by one and the new leader starts over.
 */
final class Regrouping {
    /** Each is an entry of the catalog that the brokers must read before they have their slots again. */
    private static final int MAX_ROOMS = 500;

    final Slot from;
    final Slot to;
    private final Supplier<Stream<Long>> movers;
    private final Catalog catalog;
    private final Placement placement;
    private final Map<Integer, Long> passedFences = new HashMap<>();

    private Regrouping(Catalog catalog, Placement placement, Slot from, Slot to, Supplier<Stream<Long>> movers) {
        this.catalog = catalog;
        this.placement = placement;
        this.from = from;
        this.to = to;
        this.movers = movers;
    }

    static Regrouping ofMainRooms(Catalog catalog, Placement placement, Slot from, Slot to) {
        return new Regrouping(catalog, placement, from, to, () -> placement.mainRooms(from).stream());
    }

    static Optional<Regrouping> acrossRegions(Catalog catalog, Placement placement) {
        return catalog.slots().stream()
                .flatMap(from -> outOf(from, catalog, placement).stream())
                .findFirst();
    }

    private static Optional<Regrouping> outOf(Slot from, Catalog catalog, Placement placement) {
        Node holder = catalog.node(from.broker());
        List<Slot> twins = holder == null ? List.of() : placement.twinsIn(holder.region(), from);
        if (holder == null || twins.isEmpty()) {
            return Optional.empty();
        }
        return catalog.slots().stream()
                .filter(to -> {
                    Node other = catalog.node(to.broker());
                    return to.lane() == from.lane()
                            && to.tier() == from.tier()
                            && other != null
                            && other.drainByMs() == 0
                            && !other.region().equals(holder.region());
                })
                .min(Comparator.comparingInt(placement::rooms))
                .map(to -> new Regrouping(catalog, placement, from, to, () -> roomsOf(catalog, from, twins)))
                .filter(Regrouping::movesAny);
    }

    private static Stream<Long> roomsOf(Catalog catalog, Slot slot, List<Slot> twins) {
        List<Integer> twinIds = twins.stream().map(Slot::id).toList();
        return catalog.rooms().stream()
                .filter(room -> room.slot(slot.lane()) == slot.id()
                        && twinIds.contains(room.slot(slot.lane().other())))
                .map(Room::id);
    }

    /** The broker that is to get this slot back, if the slot is deposed for this regrouping. */
    Optional<String> ownerOf(int slot) {
        return Stream.of(from, to)
                .filter(each -> each.id() == slot && isUnderWay())
                .map(Slot::broker)
                .findFirst();
    }

    /** One of the two barriers has passed. Returns the command that ends the regrouping, once both have. */
    Optional<Command> onPassed(Fence fence) {
        passedFences.put(fence.slots().getFirst(), fence.version());
        Long fromFence = passedFences.get(from.id());
        Long toFence = passedFences.get(to.id());
        if (fromFence == null || toFence == null) {
            return Optional.empty();
        }
        return Optional.of(
                new Command.Regroup(fromFence, toFence, rooms().limit(MAX_ROOMS).toList()));
    }

    boolean movesAny() {
        return rooms().findAny().isPresent();
    }

    /** A stage whose mix is reserved stays where it is if the other slot has no place for that. */
    private Stream<Long> rooms() {
        return Stream.of(MixKind.values())
                .flatMap(kind -> movers.get()
                        .filter(id -> kindOf(id) == kind)
                        .limit(
                                kind == MixKind.ON_DEMAND
                                        ? Long.MAX_VALUE
                                        : Math.max(
                                                0, MixKind.MOST_RESERVED_PER_SLOT - placement.stages(to.id(), kind))));
    }

    private MixKind kindOf(long id) {
        Room room = catalog.room(id);
        return room == null || room.stage().isEmpty() ? MixKind.ON_DEMAND : MixKind.of(room);
    }

    boolean isUnderWay() {
        return Stream.of(from, to).allMatch(before -> {
            Slot now = catalog.slot(before.id());
            return now != null && now.deposed().equals(before.broker());
        });
    }
}
