package com.stagecast.relay.control.registry.placement;

import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.Fence;
import com.stagecast.relay.control.registry.state.Fences;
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
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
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

    /** A move takes one to two seconds, and has the room's speakers dial again. This many cost the log about 400 commands a second. */
    private static final int MOST_ROOMS_MOVING = 128;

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
    private Optional<Regrouping> regrouping = Optional.empty();
    private final Fences fences;
    private boolean letsRoomsMove;
    private final Set<Command> proposedMoves = new HashSet<>();

    /** Why a broker loses its slot. */
    public enum Reason {
        SILENT("it does not answer the registry's probes"),
        NO_PROMISE("a hand-off is waiting for its answer"),
        REACHES_NO_CELL("no bridge reaches it"),
        DRAINED("it is being drained"),
        BETTER_PLACE("another broker is idle, or is in a region apart from its rooms' other lane"),
        REGROUPING("rooms are moving between slots");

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
        this.fences = state.fences();
        this.brokers = brokers;
        this.voters = voters;
        this.coverage = coverage;
        this.rolls = rolls;
        this.proposer = proposer;
        successors = new Successors(catalog, placement, brokers, coverage);
    }

    /** Every member keeps watch, so that a new leader need not start over. */
    public void tend(boolean leading) {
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
            } else if (leading && slot.broker().isEmpty() && filling.add(slot.lane())) {
                fill(slot);
            }
        }
        regrouping = regrouping.filter(each -> leading && (each.isUnderWay() || proposer.isOnItsWay(deposal(each.to))));
        proposedMoves.removeIf(move -> !proposer.isOnItsWay(move));
        letsRoomsMove = leading && isAllWell();
        if (letsRoomsMove) {
            planMove();
        }
    }

    /** Single rooms move only while no slot does, or is waiting to. */
    boolean letsRoomsMove() {
        return letsRoomsMove && roomsMoving() < MOST_ROOMS_MOVING;
    }

    private int roomsMoving() {
        return fences.moves() + proposedMoves.size();
    }

    void moveUnlessNeeded(Room room, Slot to) {
        Command move = new Command.Move(room.id(), room.slot(to.lane()), to.id());
        if (mayMove(room, to) && proposedMoves.add(move)) {
            env.counters().get("room_moves_total").increment();
            proposer.propose(move);
        }
    }

    /** Whether the lane that stays could carry the room alone, and the new broker reaches all that the old one does. */
    private boolean mayMove(Room room, Slot to) {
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

    /** Deposing either broker of a room's move stops that lane at once. So a slot waits for those, and no more rooms start meanwhile. */
    private void deposeAsPlanned(Slot slot, Reason reason) {
        letsRoomsMove = false;
        if (roomsMoving() == 0) {
            depose(slot, reason);
        }
    }

    private void fill(Slot slot) {
        regrouping
                .flatMap(each -> each.ownerOf(slot.id()))
                .filter(brokers::isAnswering)
                .or(() -> successors.of(slot, 0).map(Node::name))
                .ifPresent(next -> proposer.propose(
                        slot.deposed().isEmpty()
                                ? new Command.Fill(slot.id(), slot.epoch(), next)
                                : new Command.Nominate(slot.id(), slot.epoch(), next)));
    }

    /** A slot's barrier has passed. */
    public void onPassed(Fence fence) {
        regrouping
                .filter(each -> each.ownerOf(fence.slots().getFirst()).isPresent())
                .map(each -> each.onPassed(fence))
                .orElseGet(() -> Optional.of(new Command.Pass(fence.version())))
                .ifPresent(proposer::propose);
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
        if (silentNs < BrokerWatch.SILENT_AFTER_NS) {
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

    private void planMove() {
        List<Slot> wanted = successors.toMove();
        Optional<Slot> whole = wanted.stream().filter(this::mayMove).findFirst();
        if (whole.isPresent()) {
            deposeAsPlanned(
                    whole.get(),
                    isHeldBy(whole.get(), holder -> holder.drainByMs() != 0) ? Reason.DRAINED : Reason.BETTER_PLACE);
            return;
        }
        regrouping = catalog.slots().stream()
                .filter(placement::isMixed)
                .flatMap(slot -> separateMainRooms(slot).stream())
                .findFirst();
        if (regrouping.isEmpty() && wanted.isEmpty() && successors.spanRegions()) {
            regrouping =
                    Regrouping.acrossRegions(catalog, placement).filter(each -> mayMove(each.from) && mayMove(each.to));
        }
        regrouping.ifPresent(
                each -> List.of(each.from, each.to).forEach(slot -> deposeAsPlanned(slot, Reason.REGROUPING)));
    }

    /**
     * Plans the move of a slot's main rooms to a spare, which is first given a main slot. Among thousands of small rooms some speaker
     * always reaches one broker only, so only a main room's speaker can hold this move up.
     */
    private Optional<Regrouping> separateMainRooms(Slot from) {
        Optional<Node> spare = Optional.ofNullable(catalog.node(from.broker())).flatMap(successors::spareBeside);
        if (spare.isEmpty()) {
            return Optional.empty();
        }
        List<Slot> mainSlots = catalog.slots().stream()
                .filter(slot -> slot.isMain() && slot.lane() == from.lane())
                .toList();
        Optional<Slot> its = mainSlots.stream()
                .filter(slot -> slot.isHeldBy(spare.get().name()))
                .findFirst();
        // Slots are never removed. One that is doubled up on another broker comes to the spare by a planned move.
        long regions =
                catalog.nodes(Role.BROKER).stream().map(Node::region).distinct().count();
        if (its.isEmpty() && mainSlots.size() < regions) {
            proposer.propose(new Command.AddMainSlot(
                    catalog.slots().size() + 1, spare.get().name()));
        }
        return its.filter(to -> mayMove(to) && !rolls.hasHolderToItself(from, Room::isMain) && mayDepose(from))
                .map(to -> Regrouping.ofMainRooms(catalog, placement, from, to))
                .filter(Regrouping::movesAny);
    }

    /** A speaker who reaches no other broker holds a move up, or until the deadline if it is for a drain. */
    private boolean mayMove(Slot slot) {
        boolean isOverdue = isHeldBy(slot, holder -> holder.drainByMs() != 0 && clock.nowMs() >= holder.drainByMs());
        return (isOverdue || !rolls.hasHolderToItself(slot, _ -> true)) && mayDepose(slot);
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
