package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.protocol.wire.Lane;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Comparator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Picks the broker slots of new rooms. */
public final class Placement {
    private final Catalog catalog;
    private final Int2IntOpenHashMap roomsBySlot = new Int2IntOpenHashMap();

    Placement(Catalog catalog) {
        this.catalog = catalog;
    }

    public int rooms(Slot slot) {
        return roomsBySlot.get(slot.id());
    }

    /** Prefers, in this order: a slot that is held, not on the other lane's machine, in the region, and little used. */
    Slot pick(Lane lane, String region, @Nullable Slot otherLane) {
        Node twin = otherLane == null ? null : catalog.node(otherLane.broker());
        return catalog.slots().stream()
                .filter(slot -> slot.lane() == lane)
                .min(prefer(_ -> true)
                        .thenComparing(prefer(
                                broker -> twin == null || !broker.machine().equals(twin.machine())))
                        .thenComparing(prefer(
                                broker -> region.isEmpty() || broker.region().equals(region)))
                        .thenComparingInt(this::rooms))
                .orElseThrow(() -> new RefusedException(Problem.CONFLICT, "lane " + lane + " has no broker"));
    }

    void count(Room room, int change) {
        roomsBySlot.addTo(room.slotA(), change);
        roomsBySlot.addTo(room.slotB(), change);
    }

    void recount() {
        roomsBySlot.clear();
        catalog.rooms().values().forEach(room -> count(room, 1));
    }

    private Comparator<Slot> prefer(Predicate<Node> brokers) {
        return Comparator.comparing(slot -> {
            Node broker = catalog.node(slot.broker());
            return broker == null || !brokers.test(broker);
        });
    }
}
