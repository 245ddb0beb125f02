package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.MixKind;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.protocol.wire.Lane;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** How many rooms each pair of slots carries. A room's two slots are each other's twins. */
public final class Placement {
    private static final Int2IntOpenHashMap NO_ROOMS = new Int2IntOpenHashMap();

    private final Catalog catalog;

    /** For each slot, its rooms by their slot in the other lane. */
    private final Map<Integer, Int2IntOpenHashMap> roomsBySlots = new HashMap<>();

    private final Map<Integer, Set<Long>> mainRoomsBySlot = new HashMap<>();

    private final Map<Integer, Set<Long>> stagesBySlot = new HashMap<>();

    Placement(Catalog catalog) {
        this.catalog = catalog;
    }

    public int rooms(Slot slot) {
        return byTwin(slot).values().intStream().sum();
    }

    /** The ids of a slot's main rooms. */
    public Set<Long> mainRooms(Slot slot) {
        return Collections.unmodifiableSet(mainRoomsBySlot.getOrDefault(slot.id(), Set.of()));
    }

    public int mainRooms() {
        return mainRoomsBySlot.values().stream().mapToInt(Set::size).sum() / Lane.values().length;
    }

    /** Whether a slot carries both main and standard rooms. */
    public boolean isMixed(Slot slot) {
        int main = mainRooms(slot).size();
        return main > 0 && main < rooms(slot);
    }

    /** The slots of the other lane that a slot's rooms use. */
    public List<Slot> twins(Slot slot) {
        Int2IntOpenHashMap rooms = byTwin(slot);
        return catalog.slots().stream().filter(twin -> rooms.get(twin.id()) > 0).toList();
    }

    /** The twins whose brokers are in a region. */
    public List<Slot> twinsIn(String region, Slot slot) {
        return twins(slot).stream()
                .filter(twin -> {
                    Node broker = catalog.node(twin.broker());
                    return broker != null && broker.region().equals(region);
                })
                .toList();
    }

    /** How many of a slot's rooms have their other lane in a region. */
    public int roomsWithTwinIn(String region, Slot slot) {
        return twinsIn(region, slot).stream()
                .mapToInt(twin -> byTwin(slot).get(twin.id()))
                .sum();
    }

    /**
     * For a logged creation that names no slots, so this must never change. Prefers, in this order: a slot that is held, not
     * on the other lane's machine, in the region, and little used.
     */
    Slot pickAsOldLogsDid(Lane lane, String region, @Nullable Slot otherLane) {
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

    /** How many of a slot's stages have a mix of this kind. */
    public int stages(int slot, MixKind kind) {
        return (int) stagesOf(slot).stream()
                .map(catalog::room)
                .filter(room -> room != null && MixKind.of(room) == kind)
                .count();
    }

    /** For older logs: how many stages the busier of a room's slots has. */
    int stagesBeside(Room room) {
        return Math.max(stagesOf(room.slotA()).size(), stagesOf(room.slotB()).size());
    }

    private Set<Long> stagesOf(int slot) {
        return stagesBySlot.getOrDefault(slot, Set.of());
    }

    void count(Room room, int change) {
        roomsBySlots
                .computeIfAbsent(room.slotA(), _ -> new Int2IntOpenHashMap())
                .addTo(room.slotB(), change);
        roomsBySlots
                .computeIfAbsent(room.slotB(), _ -> new Int2IntOpenHashMap())
                .addTo(room.slotA(), change);
        if (!room.stage().isEmpty()) {
            list(room, change, stagesBySlot);
        }
        if (room.isMain()) {
            list(room, change, mainRoomsBySlot);
        }
    }

    private static void list(Room room, int change, Map<Integer, Set<Long>> bySlot) {
        for (Lane lane : Lane.values()) {
            Set<Long> ids = bySlot.computeIfAbsent(room.slot(lane), _ -> new TreeSet<>());
            if (change > 0) {
                ids.add(room.id());
            } else {
                ids.remove(room.id());
            }
        }
    }

    void recount() {
        roomsBySlots.clear();
        mainRoomsBySlot.clear();
        stagesBySlot.clear();
        catalog.rooms().forEach(room -> count(room, 1));
    }

    private Int2IntOpenHashMap byTwin(Slot slot) {
        return roomsBySlots.getOrDefault(slot.id(), NO_ROOMS);
    }

    private Comparator<Slot> prefer(Predicate<Node> brokers) {
        return Comparator.comparing(slot -> {
            Node broker = catalog.node(slot.broker());
            return broker == null || !brokers.test(broker);
        });
    }
}
