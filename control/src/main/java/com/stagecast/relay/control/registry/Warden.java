package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.Placement;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Decides, on the leader, which brokers lose their slots and which get them. One that may be carrying a room loses its slot
 * only while the room's other lane is known to do the same.
 */
final class Warden {
    /** How long a broker must have answered before another is deposed in its favour. */
    private static final long STEADY_NS = 2 * Timing.SECOND;

    /** With no successor, a silent broker keeps its slot this long, so that it carries again the moment it is back. */
    private static final long PATIENCE_NS = 5 * Timing.SECOND;

    /** How long an idle broker must have answered before it relieves one that holds several slots. */
    private static final long REBALANCE_NS = 30 * Timing.SECOND;

    private final Env env;
    private final ClusterClock clock;
    private final Catalog catalog;
    private final Placement placement;
    private final BrokerWatch brokers;
    private final Voters voters;
    private final Coverage coverage;
    private final Rolls rolls;
    private final Proposer proposer;
    private final Map<Integer, String> lastRegions = new HashMap<>();
    private final Map<Integer, Tenure> tenures = new HashMap<>();

    /** What this member has seen of a slot in one epoch. */
    private static final class Tenure {
        final long epoch;
        final long sinceNs;
        long reachedCellsNs;

        Tenure(long epoch, long nowNs) {
            this.epoch = epoch;
            sinceNs = reachedCellsNs = nowNs;
        }
    }

    Warden(
            Env env,
            ClusterClock clock,
            RegistryState state,
            BrokerWatch brokers,
            Voters voters,
            Coverage coverage,
            Rolls rolls,
            Proposer proposer) {
        this.env = env;
        this.clock = clock;
        this.catalog = state.catalog();
        this.placement = state.placement();
        this.brokers = brokers;
        this.voters = voters;
        this.coverage = coverage;
        this.rolls = rolls;
        this.proposer = proposer;
    }

    /** Every member keeps watch, so that a new leader need not start over. */
    void tend(boolean leading) {
        env.counters()
                .get("slots_unanswered")
                .set(catalog.slots().stream()
                        .filter(slot -> !brokers.isAnswering(slot.broker()))
                        .count());
        for (Slot slot : catalog.slots()) {
            Node holder = catalog.node(slot.broker());
            if (holder != null) {
                lastRegions.put(slot.id(), holder.region());
                Tenure tenure = tenure(slot);
                tenure.reachedCellsNs = coverage.isCutOff(holder) ? tenure.reachedCellsNs : env.nowNs();
                if (leading && (hasFailed(slot) || reachesNoCell(slot) || mayMove(slot, holder))) {
                    deposeUnlessNeeded(slot);
                }
            } else if (leading && slot.deposed().isEmpty()) {
                successor(slot, 0)
                        .ifPresent(next -> proposer.propose(new Command.Fill(slot.id(), slot.epoch(), next.name())));
            }
        }
    }

    /** Nor while the slot's barrier could not pass. */
    void deposeUnlessNeeded(Slot slot) {
        Node holder = catalog.node(slot.broker());
        if (holder != null && voters.areInTouch(slot.lane()) && !isNeeded(slot, holder, List.of())) {
            proposer.propose(deposal(slot));
        }
    }

    /**
     * A broker that we cannot hear may still be carrying audio on the cells' leases, and the fault may be ours.
     *
     * @param going nodes that are to be removed, and so stand in for nobody
     */
    boolean isNeeded(Slot slot, Node holder, List<Node> going) {
        Predicate<Slot> standsIn = twin -> standsIn(twin, holder) && !isHeldBy(twin, going::contains);
        boolean carriesNothing = brokers.isAnswering(holder.name())
                ? brokers.steadyNs(holder.name()) >= STEADY_NS && !coverage.mayReachAnyCell(holder)
                : coverage.isOutvoted(holder);
        return !carriesNothing && !placement.twins(slot).stream().allMatch(standsIn);
    }

    /** Whether a bridge may be bringing its cell rooms that these others are not known to get, on either lane. */
    boolean isNeeded(Node bridge, List<Node> others) {
        Predicate<Slot> arrives = slot -> isHeldBy(slot, broker -> coverage.reaches(broker, others, 0));
        return catalog.slots().stream()
                .filter(slot -> isHeldBy(slot, broker -> coverage.mayReach(broker, List.of(bridge))))
                .filter(arrives.negate())
                .anyMatch(slot -> !placement.twins(slot).stream().allMatch(arrives)
                        || catalog.slots().stream().noneMatch(arrives));
    }

    private boolean isHeldBy(Slot slot, Predicate<Node> test) {
        Node broker = catalog.node(slot.broker());
        return broker != null && test.test(broker);
    }

    /** It must have answered for as long as the other may have been silent, and speakers and voice servers must have had time to find it. */
    private boolean standsIn(Slot twin, Node holder) {
        Node broker = catalog.node(twin.broker());
        return broker != null
                && brokers.steadyNs(broker.name()) >= BrokerWatch.SILENT_AFTER_NS
                && env.nowNs() - tenure(twin).sinceNs >= STEADY_NS
                && !proposer.isOnItsWay(deposal(twin))
                && coverage.standsIn(broker, holder, STEADY_NS);
    }

    /** Promptly only while the other lane answers, since a fault that takes both may pass. */
    private boolean hasFailed(Slot slot) {
        long silentNs = brokers.silentNs(slot.broker());
        if (silentNs < BrokerWatch.SILENT_AFTER_NS) {
            return false;
        }
        boolean otherLaneAnswers = catalog.slots().stream()
                .anyMatch(other -> other.lane() != slot.lane() && brokers.isAnswering(other.broker()));
        boolean replaceable = successor(slot, STEADY_NS).isPresent();
        return otherLaneAnswers ? replaceable || silentNs >= PATIENCE_NS : replaceable && silentNs >= PATIENCE_NS;
    }

    private boolean reachesNoCell(Slot slot) {
        return env.nowNs() - tenure(slot).reachedCellsNs >= STEADY_NS
                && brokers.isAnswering(slot.broker())
                && successor(slot, STEADY_NS).isPresent();
    }

    /**
     * A planned move, off a broker that drains or holds several slots: one at a time, and only when all is well. A speaker
     * who reaches no other broker holds it up until the drain's deadline.
     */
    private boolean mayMove(Slot slot, Node holder) {
        boolean draining = holder.drainByMs() != 0;
        if (!draining && slotsOf(holder) < 2) {
            return false;
        }
        boolean first = catalog.slots().stream().noneMatch(other -> other.id() < slot.id() && isUnwanted(other));
        return first
                && isUnwanted(slot)
                && catalog.slots().stream().allMatch(each -> brokers.steadyNs(each.broker()) >= STEADY_NS)
                && ((draining && clock.nowMs() >= holder.drainByMs()) || !rolls.hasHolderToItself(slot));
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

    /**
     * One that reaches a cell. Prefers, in this order: not draining, apart from the other lane, steady, idle, and where the
     * last holder was.
     */
    private Optional<Node> successor(Slot slot, long steadyNs) {
        return catalog.nodes(Role.BROKER).stream()
                .filter(node -> node.lane() == slot.lane() && !node.name().equals(slot.broker()))
                .filter(node -> brokers.steadyNs(node.name()) >= steadyNs && !coverage.isCutOff(node))
                .min(Comparator.<Node, Boolean>comparing(node -> node.drainByMs() != 0)
                        .thenComparing(this::sharesMachine)
                        .thenComparing(node -> brokers.steadyNs(node.name()) < STEADY_NS)
                        .thenComparingLong(this::slotsOf)
                        .thenComparing(node -> !node.region().equals(lastRegions.get(slot.id()))));
    }

    private Tenure tenure(Slot slot) {
        return tenures.compute(
                slot.id(),
                (_, old) -> old != null && old.epoch == slot.epoch() ? old : new Tenure(slot.epoch(), env.nowNs()));
    }

    private static Command deposal(Slot slot) {
        return new Command.Depose(slot.id(), slot.epoch());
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
