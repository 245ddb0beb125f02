package com.stagecast.relay.control.registry.placement;

import com.stagecast.relay.control.registry.state.Placement;
import com.stagecast.relay.control.registry.watch.BrokerWatch;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Which broker should have a slot next, and whether the slot should move to it though its own broker works. */
final class Successors {
    /** How long a broker must have answered before another is deposed in its favour. */
    static final long STEADY_NS = 2 * Timing.SECOND;

    /** With no successor, a silent broker keeps its slot this long, so that it carries again the moment it is back. */
    static final long PATIENCE_NS = 5 * Timing.SECOND;

    /** How long an idle broker must have answered before it relieves one that holds several slots. */
    private static final long REBALANCE_NS = 30 * Timing.SECOND;

    /** From a broker's last answer. Its barrier lasts longer, so the lane is back no later for this wait. */
    private static final long BRIDGES_TELL_NS = 1400 * Timing.MS;

    private final Catalog catalog;
    private final Placement placement;
    private final BrokerWatch brokers;
    private final Coverage coverage;
    private final Map<Integer, Holder> lastHolders = new HashMap<>();

    private record Holder(Node node, long cutOffNs) {}

    Successors(Catalog catalog, Placement placement, BrokerWatch brokers, Coverage coverage) {
        this.catalog = catalog;
        this.placement = placement;
        this.brokers = brokers;
        this.coverage = coverage;
    }

    /** @param cutOffNs for how long no bridge has reached the holder */
    void onHeld(Slot slot, Node holder, long cutOffNs) {
        lastHolders.put(slot.id(), new Holder(holder, cutOffNs));
    }

    /**
     * One that reaches a cell. Prefers, in this order: not draining, on no machine of the other lane, in no region of its
     * rooms' other lanes, steady, not the one just deposed, idle but for main rooms, where the last holder was, and wholly idle.
     */
    Optional<Node> of(Slot slot, long steadyNs) {
        Holder last = lastHolders.get(slot.id());
        return of(slot, steadyNs, slot.isMain() || last == null || isGone(last));
    }

    /** Whether the best successor carries main rooms, and so may take over only once the bridges have had the time to say that the holder is gone. */
    boolean awaitsBridges(Slot slot) {
        return !slot.deposed().isEmpty()
                && !brokers.isAnswering(slot.deposed())
                && brokers.unansweredNs(slot.deposed()) < BRIDGES_TELL_NS
                && !of(slot, 0).equals(of(slot, 0, true));
    }

    private Optional<Node> of(Slot slot, long steadyNs, boolean mayJoinMainRooms) {
        Holder last = lastHolders.get(slot.id());
        return catalog.nodes(Role.BROKER).stream()
                .filter(node -> node.lane() == slot.lane() && !node.name().equals(slot.broker()))
                .filter(node -> brokers.steadyNs(node.name()) >= steadyNs && !coverage.isCutOff(node))
                .filter(node -> mayJoinMainRooms
                        || !hasOnlyMainRooms(node)
                        || (last != null && node.name().equals(last.node().name())))
                .min(Comparator.<Node, Boolean>comparing(node -> node.drainByMs() != 0)
                        .thenComparing(this::sharesMachine)
                        .thenComparingInt(node -> roomsInOneRegion(slot, node))
                        .thenComparing(node -> brokers.steadyNs(node.name()) < STEADY_NS)
                        .thenComparing(node -> node.name().equals(slot.deposed()))
                        .thenComparingLong(this::standardSlotsOf)
                        .thenComparing(node -> last == null
                                || !node.region().equals(last.node().region()))
                        .thenComparingLong(this::slotsOf));
    }

    /**
     * The slots to move, in order: off a broker that drains, out of the region of its rooms' other lane, or off a broker that holds
     * several. Either lane could leave a region, so the one with the idler successor does.
     */
    List<Slot> toMove() {
        boolean spansRegions = spanRegions();
        record Move(Slot slot, long successorsSlots) {}
        return catalog.slots().stream()
                .flatMap(slot -> better(slot, spansRegions).map(next -> new Move(slot, slotsOf(next))).stream())
                .sorted(Comparator.comparingLong(Move::successorsSlots).thenComparing(move -> !move.slot.isMain()))
                .map(Move::slot)
                .toList();
    }

    /** A spare to take the main rooms of a slot. It is in the same region, so their lanes stay as far apart as they were. */
    Optional<Node> spareBeside(Node holder) {
        return catalog.nodes(Role.BROKER).stream()
                .filter(node -> node.lane() == holder.lane() && node.region().equals(holder.region()))
                .filter(node -> standardSlotsOf(node) == 0 && node.drainByMs() == 0 && !sharesMachine(node))
                .filter(node ->
                        brokers.steadyNs(node.name()) >= STEADY_NS && coverage.standsIn(node, holder, STEADY_NS))
                .max(Comparator.comparing(
                        node -> catalog.slots().stream().anyMatch(slot -> slot.isHeldBy(node.name()))));
    }

    /** Whether the brokers that could take a slot are in more than one region. */
    private boolean spanRegions() {
        return catalog.nodes(Role.BROKER).stream()
                        .filter(node -> node.drainByMs() == 0 && brokers.steadyNs(node.name()) >= STEADY_NS)
                        .map(Node::region)
                        .distinct()
                        .count()
                > 1;
    }

    private Optional<Node> better(Slot slot, boolean spansRegions) {
        Node holder = catalog.node(slot.broker());
        if (holder == null) {
            return Optional.empty();
        } else if (holder.drainByMs() != 0) {
            return staying(slot, STEADY_NS);
        } else if (spansRegions && roomsInOneRegion(slot, holder) > 0) {
            return staying(slot, STEADY_NS).filter(next -> roomsInOneRegion(slot, next) == 0);
        } else if (isLoad(slot) && slotsOf(holder) > 1) {
            return staying(slot, REBALANCE_NS)
                    .filter(next -> slotsOf(next) == 0 && !sharesMachine(next))
                    // Main rooms would rather share a broker than leave their region.
                    .filter(next -> standardSlotsOf(holder) > 1 || next.region().equals(holder.region()))
                    .filter(next -> roomsInOneRegion(slot, next) <= roomsInOneRegion(slot, holder));
        }
        return Optional.empty();
    }

    private Optional<Node> staying(Slot slot, long steadyNs) {
        return of(slot, steadyNs).filter(next -> next.drainByMs() == 0);
    }

    /** How many of a slot's rooms have both lanes in one region if this broker holds it. */
    private int roomsInOneRegion(Slot slot, Node broker) {
        return placement.roomsWithTwinIn(broker.region(), slot);
    }

    private boolean sharesMachine(Node broker) {
        return catalog.slots().stream()
                .filter(slot -> slot.lane() != broker.lane())
                .map(slot -> catalog.node(slot.broker()))
                .anyMatch(other -> other != null && other.machine().equals(broker.machine()));
    }

    /** A broker that is only overloaded can miss probes for a second or two, and its rooms would bring that overload to the next. */
    private boolean isGone(Holder last) {
        return last.node().drainByMs() != 0
                || coverage.isUnheard(last.node())
                || Math.max(brokers.silentNs(last.node().name()), last.cutOffNs()) >= PATIENCE_NS;
    }

    private boolean hasOnlyMainRooms(Node broker) {
        return standardSlotsOf(broker) == 0
                && catalog.slots().stream()
                        .anyMatch(slot -> slot.broker().equals(broker.name()) && placement.rooms(slot) > 0);
    }

    private boolean isLoad(Slot slot) {
        return !slot.isMain() || placement.rooms(slot) > 0;
    }

    private long standardSlotsOf(Node broker) {
        return catalog.slots().stream()
                .filter(slot -> !slot.isMain() && slot.broker().equals(broker.name()))
                .count();
    }

    /** A main slot with no rooms is no load. */
    private long slotsOf(Node broker) {
        return catalog.slots().stream()
                .filter(slot -> slot.broker().equals(broker.name()) && isLoad(slot))
                .count();
    }
}
