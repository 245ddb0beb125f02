package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Decides, on the leader, which brokers lose their slots and which get them. */
final class Warden {
    /** How long a broker must have answered before another is deposed in its favour. */
    private static final long STEADY_NS = 2 * Timing.SECOND;

    /** With no successor, a silent broker keeps its slot this long, so that it carries again the moment it is back. */
    private static final long PATIENCE_NS = 5 * Timing.SECOND;

    /** How long an idle broker must have answered before it relieves one that holds several slots. */
    private static final long REBALANCE_NS = 30 * Timing.SECOND;

    private final Catalog catalog;
    private final BrokerWatch brokers;
    private final Voters voters;
    private final Proposer proposer;
    private final Map<Integer, String> lastRegions = new HashMap<>();

    Warden(Catalog catalog, BrokerWatch brokers, Voters voters, Proposer proposer) {
        this.catalog = catalog;
        this.brokers = brokers;
        this.voters = voters;
        this.proposer = proposer;
    }

    void tend() {
        for (Slot slot : catalog.slots()) {
            Node holder = catalog.node(slot.broker());
            if (holder != null) {
                lastRegions.put(slot.id(), holder.region());
                if (hasFailed(slot) || mayMove(slot, holder)) {
                    proposer.propose(new Command.Depose(slot.id(), slot.epoch()));
                }
            } else if (slot.deposed().isEmpty()) {
                successor(slot, 0)
                        .ifPresent(next -> proposer.propose(new Command.Fill(slot.id(), slot.epoch(), next.name())));
            }
        }
    }

    /**
     * A broker that we cannot hear may still be carrying audio on the cells' leases, and the fault may be ours. So it
     * is deposed only if its barrier can pass, and promptly only while the other lane can carry on.
     */
    private boolean hasFailed(Slot slot) {
        long silentNs = brokers.silentNs(slot.broker());
        if (silentNs < BrokerWatch.SILENT_AFTER_NS || !voters.areInTouch(slot.lane())) {
            return false;
        }
        boolean otherLaneCarries = catalog.slots().stream()
                .anyMatch(other -> other.lane() != slot.lane() && brokers.isAnswering(other.broker()));
        boolean replaceable = successor(slot, STEADY_NS).isPresent();
        return otherLaneCarries ? replaceable || silentNs >= PATIENCE_NS : replaceable && silentNs >= PATIENCE_NS;
    }

    /** A planned move, off a broker that drains or holds several slots: one at a time, and only when all is well. */
    private boolean mayMove(Slot slot, Node holder) {
        boolean draining = holder.drainByMs() != 0;
        if (!draining && slotsOf(holder) < 2) {
            return false;
        }
        boolean first = catalog.slots().stream().noneMatch(other -> other.id() < slot.id() && isUnwanted(other));
        return first
                && isUnwanted(slot)
                && voters.areInTouch(slot.lane())
                && catalog.slots().stream().allMatch(each -> brokers.steadyNs(each.broker()) >= STEADY_NS);
    }

    private boolean isUnwanted(Slot slot) {
        Node holder = catalog.node(slot.broker());
        if (holder == null) {
            return false;
        }
        return holder.drainByMs() != 0
                ? successor(slot, STEADY_NS)
                        .filter(next -> next.drainByMs() == 0)
                        .isPresent()
                : slotsOf(holder) > 1
                        && successor(slot, REBALANCE_NS)
                                .filter(next -> next.drainByMs() == 0 && slotsOf(next) == 0 && !sharesMachine(next))
                                .isPresent();
    }

    /** Prefers, in this order: not draining, apart from the other lane, steady, idle, and where the last holder was. */
    private Optional<Node> successor(Slot slot, long steadyNs) {
        return catalog.nodes(Role.BROKER).stream()
                .filter(node -> node.lane() == slot.lane() && !node.name().equals(slot.broker()))
                .filter(node -> brokers.steadyNs(node.name()) >= steadyNs)
                .min(Comparator.<Node, Boolean>comparing(node -> node.drainByMs() != 0)
                        .thenComparing(this::sharesMachine)
                        .thenComparing(node -> brokers.steadyNs(node.name()) < STEADY_NS)
                        .thenComparingLong(this::slotsOf)
                        .thenComparing(node -> !node.region().equals(lastRegions.get(slot.id()))));
    }

    private boolean sharesMachine(Node broker) {
        return catalog.slots().stream()
                .filter(slot -> slot.lane() != broker.lane())
                .map(slot -> catalog.node(slot.broker()))
                .anyMatch(other -> other != null && other.machine().equals(broker.machine()));
    }

    private long slotsOf(Node broker) {
        return catalog.slots().stream()
                .filter(slot -> slot.broker().equals(broker.name()))
                .count();
    }
}
