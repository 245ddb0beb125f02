package com.stagecast.relay.control.registry.placement;

import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.Placement;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.watch.BrokerWatch;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.control.registry.watch.Voters;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, on the leader, which brokers lose their slots and which get them. One that may be carrying a room loses its slot
 * only while the room's other lane is known to do the same.
 */
public final class Warden {
    private static final Logger LOG = LoggerFactory.getLogger(Warden.class);
    private static final long STEADY_NS = Successors.STEADY_NS;

    private static final long PATIENCE_NS = Successors.PATIENCE_NS;

    /** Hosts that are started together can be this far apart. */
    private static final long FIRST_START_NS = 30 * Timing.SECOND;

    private final Env env;
    private final ClusterClock clock;
    private final Catalog catalog;
    private final Placement placement;
    private final BrokerWatch brokers;
    private final Voters voters;
    private final Coverage coverage;
    private final Rolls rolls;
    private final Proposer proposer;
    private final Successors successors;
    private final Map<Integer, Tenure> tenures = new HashMap<>();
    private Plan plan = Plan.WAIT;

    /** What the last look found to do. */
    private enum Plan {
        NOTHING,
        /** A slot should move, and may not yet. */
        HELD_UP,
        /** A slot is moving, or is not well. */
        WAIT
    }

    /** Why a broker loses its slot. */
    public enum Reason {
        SILENT("it does not answer the registry's probes"),
        NO_PROMISE("a hand-off is waiting for its answer"),
        REACHES_NO_CELL("no bridge reaches it"),
        DRAINED("it is being drained"),
        BETTER_PLACE("another broker is idle, or is in a region apart from its rooms' other lane");

        private final String why;

        Reason(String why) {
            this.why = why;
        }
    }

    /** What this member has seen of a slot in one epoch. */
    private static final class Tenure {
        final long epoch;
        final long sinceNs;
        long reachedCellsNs;
        boolean isDeposalLogged;

        Tenure(long epoch, long nowNs) {
            this.epoch = epoch;
            sinceNs = reachedCellsNs = nowNs;
        }
    }

    public Warden(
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
        successors = new Successors(catalog, placement, brokers, coverage);
    }

    /** Every member keeps watch, so that a new leader need not start over. */
    public void tend(boolean leading, boolean areRoomsMoving) {
        env.counters()
                .get("slots_unanswered")
                .set(catalog.slots().stream()
                        .filter(slot -> !brokers.isAnswering(slot.broker()))
                        .count());
        // One slot of a lane at a time, or all would go to the broker that is idlest now.
        Set<Lane> filling = EnumSet.noneOf(Lane.class);
        for (Slot slot : catalog.slots()) {
            Node holder = catalog.node(slot.broker());
            if (holder != null && slot.isHeldBy(holder.name())) {
                Tenure tenure = tenure(slot);
                tenure.reachedCellsNs =
                        brokers.isListening() && coverage.isCutOff(holder) ? tenure.reachedCellsNs : env.nowNs();
                successors.onHeld(slot, holder, env.nowNs() - tenure.reachedCellsNs);
                if (leading && hasFailed(slot, holder)) {
                    deposeUnlessNeeded(slot, Reason.SILENT);
                } else if (leading && reachesNoCell(slot)) {
                    deposeUnlessNeeded(slot, Reason.REACHES_NO_CELL);
                }
            } else if (leading
                    && slot.broker().isEmpty()
                    && !successors.awaitsBridges(slot)
                    && filling.add(slot.lane())) {
                fill(slot);
            }
        }
        if (!leading || !isAllWell()) {
            plan = Plan.WAIT;
        } else {
            planMove(areRoomsMoving);
        }
    }

    /** Single rooms move only while all is well, and no slot is about to. */
    boolean letsRoomsMove() {
        return plan != Plan.WAIT;
    }

    /** Whether some slot should have another broker, which may also part its rooms' lanes. */
    boolean wantsToMoveASlot() {
        return plan != Plan.NOTHING;
    }

    /** Whether the lane that stays could carry the room alone, and the new broker reaches all that the old one does. */
    boolean mayMove(Room room, Slot to) {
        Node leaving = catalog.broker(room, to.lane());
        Node next = catalog.node(to.broker());
        Slot staying = catalog.slot(room.slot(to.lane().other()));
        return leaving != null
                && next != null
                && staying != null
                && voters.areInTouch(to.lane())
                && isHeldBy(staying, broker -> !broker.machine().equals(next.machine()))
                && standsIn(staying, leaving)
                && standsIn(to, leaving);
    }

    /** See {@link Successors#spareBeside}. */
    Optional<Node> spareBeside(Slot slot) {
        return Optional.ofNullable(catalog.node(slot.broker())).flatMap(successors::spareBeside);
    }

    private void fill(Slot slot) {
        successors
                .of(slot, 0)
                .map(Node::name)
                .ifPresent(next -> proposer.propose(
                        slot.deposed().isEmpty()
                                ? new Command.Fill(slot.id(), slot.epoch(), next)
                                : new Command.Nominate(slot.id(), slot.epoch(), next)));
    }

    /** Nor while the slot's barrier could not pass. */
    public void deposeUnlessNeeded(Slot slot, Reason reason) {
        if (mayDepose(slot)) {
            depose(slot, reason);
        }
    }

    private void depose(Slot slot, Reason reason) {
        proposer.propose(deposal(slot));
        Tenure tenure = tenure(slot);
        if (!tenure.isDeposalLogged) {
            tenure.isDeposalLogged = true;
            env.counters()
                    .get("deposals_total:" + reason.name().toLowerCase(Locale.ROOT))
                    .increment();
            LOG.info(
                    "deposing {} from slot {}, because {}. It has been silent here for {} ms",
                    slot.broker(),
                    slot.id(),
                    reason.why,
                    brokers.silentNs(slot.broker()) / Timing.MS);
        }
    }

    private boolean mayDepose(Slot slot) {
        return voters.areInTouch(slot.lane()) && isHeldBy(slot, holder -> !isNeeded(slot, holder, List.of()));
    }

    /**
     * A broker that we cannot hear may still be carrying audio on the cells' leases, and the fault may be ours.
     *
     * @param going nodes that are to be removed, and so stand in for nobody
     */
    public boolean isNeeded(Slot slot, Node holder, List<Node> going) {
        Predicate<Slot> standsIn = twin -> standsIn(twin, holder) && !isHeldBy(twin, going::contains);
        boolean carriesNothing = brokers.isAnswering(holder.name())
                ? brokers.steadyNs(holder.name()) >= STEADY_NS && !coverage.mayReachAnyCell(holder)
                : coverage.isOutvoted(holder);
        return !carriesNothing && !placement.twins(slot).stream().allMatch(standsIn);
    }

    /** Whether a bridge may be bringing its cell rooms that these others are not known to get, on either lane. */
    public boolean isNeeded(Node bridge, List<Node> others) {
        Predicate<Slot> arrives = slot -> isHeldBy(slot, broker -> coverage.reaches(broker, others, 0));
        return catalog.slots().stream()
                .filter(slot -> isHeldBy(slot, broker -> coverage.mayReach(broker, List.of(bridge))))
                .filter(arrives.negate())
                .anyMatch(slot -> !placement.twins(slot).stream().allMatch(arrives)
                        || catalog.slots().stream().noneMatch(arrives));
    }

    private boolean isHeldBy(Slot slot, Predicate<Node> test) {
        Node broker = catalog.node(slot.broker());
        return broker != null && slot.isHeldBy(broker.name()) && test.test(broker);
    }

    /** It must have answered for as long as the other may have been silent, and speakers and voice servers must have had time to find it. */
    private boolean standsIn(Slot twin, Node holder) {
        Node broker = catalog.node(twin.broker());
        return broker != null
                && twin.isHeldBy(broker.name())
                && brokers.steadyNs(broker.name()) >= BrokerWatch.SILENT_AFTER_NS
                && env.nowNs() - tenure(twin).sinceNs >= STEADY_NS
                && !proposer.isOnItsWay(deposal(twin))
                && coverage.standsIn(broker, holder, STEADY_NS);
    }

    /** Promptly only while the other lane answers, since a fault that takes both may pass. */
    private boolean hasFailed(Slot slot, Node holder) {
        // The bridges' word lets a leader that is not listening still replace a dead broker.
        long silentNs = !brokers.isListening() && coverage.isUnheard(holder)
                ? brokers.unansweredNs(holder.name())
                : brokers.silentNs(holder.name());
        boolean mayBeStarting = !brokers.hasEverAnswered(holder.name()) && placement.rooms(slot) == 0;
        if (silentNs < (mayBeStarting ? FIRST_START_NS : BrokerWatch.SILENT_AFTER_NS)) {
            return false;
        }
        boolean otherLaneAnswers = catalog.slots().stream()
                .anyMatch(other -> other.lane() != slot.lane() && brokers.isAnswering(other.broker()));
        boolean replaceable = successors.of(slot, STEADY_NS).isPresent();
        return otherLaneAnswers ? replaceable || silentNs >= PATIENCE_NS : replaceable && silentNs >= PATIENCE_NS;
    }

    private boolean reachesNoCell(Slot slot) {
        return env.nowNs() - tenure(slot).reachedCellsNs >= STEADY_NS
                && brokers.isAnswering(slot.broker())
                && successors.of(slot, STEADY_NS).isPresent();
    }

    /** Planned moves go one at a time, and only while every slot has a broker that answers. */
    private boolean isAllWell() {
        return catalog.slots().stream()
                .allMatch(slot -> isHeldBy(slot, holder -> brokers.steadyNs(holder.name()) >= STEADY_NS)
                        && !proposer.isOnItsWay(deposal(slot)));
    }

    /** Deposing either broker of a room's move would stop that lane at once, so a slot waits for the rooms that are moving. */
    private void planMove(boolean areRoomsMoving) {
        List<Slot> wanted = successors.toMove();
        Optional<Slot> next = wanted.stream().filter(this::mayMove).findFirst();
        plan = next.isPresent() ? Plan.WAIT : wanted.isEmpty() ? Plan.NOTHING : Plan.HELD_UP;
        next.filter(_ -> !areRoomsMoving)
                .ifPresent(slot -> depose(
                        slot,
                        isHeldBy(slot, holder -> holder.drainByMs() != 0) ? Reason.DRAINED : Reason.BETTER_PLACE));
    }

    /** A speaker who reaches no other broker holds a move up, or until the deadline if it is for a drain. */
    private boolean mayMove(Slot slot) {
        boolean isOverdue = isHeldBy(slot, holder -> holder.drainByMs() != 0 && clock.nowMs() >= holder.drainByMs());
        return (isOverdue || !rolls.hasHolderToItself(slot)) && mayDepose(slot);
    }

    private Tenure tenure(Slot slot) {
        return tenures.compute(
                slot.id(),
                (_, old) -> old != null && old.epoch == slot.epoch() ? old : new Tenure(slot.epoch(), env.nowNs()));
    }

    private static Command deposal(Slot slot) {
        return new Command.Depose(slot.id(), slot.epoch());
    }
}
