package com.stagecast.relay.control.registry.fencing;

import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.placement.Warden;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.Fence;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.watch.BrokerWatch;
import com.stagecast.relay.control.registry.watch.Voters;
import com.stagecast.relay.control.registry.watch.Voters.Blocked;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Works out when whatever a {@link Fence} shuts out can no longer be played anywhere. A fence that cuts at once needs a
 * {@link Confirmation}, and one that leaves its holder talking, under notice, a {@link Changeover}.
 *
 * <p>What it learns is true whoever leads, and none of it is stored: a new leader starts each barrier over.
 */
public final class Barrier {
    private static final long PROPOSE_AGAIN_NS = 200 * Timing.MS;
    private static final long NEVER = Long.MAX_VALUE;

    /** Ten times what a look at a fence costs. News and fences both grow with the hand-offs, and each look is at all. */
    private static final long REST_NS_PER_FENCE = 40_000;

    /**
     * Of the fences that cut a room at once, the oldest go first and the rest wait their turn. A recovery fences every room, and
     * to ask about them all would leave no time to hear the answers.
     */
    public static final int MAX_RUNS = 4096;

    private final Env env;
    private final Mesh mesh;
    private final RegistryState state;
    private final Catalog catalog;
    private final Voters voters;
    private final BrokerWatch brokers;
    private final Warden warden;
    private final Proposer proposer;
    private final Map<Long, Run> runs = new HashMap<>();
    private final Map<Long, List<Errand>> errands = new HashMap<>();
    private long inheritedUpTo = NEVER;
    private long firstMark;
    private long checkAtNs;
    private long restUntilNs;

    private static final class Run {
        final Confirmation confirmation;
        long proposeAtNs;
        long waitEndsAtNs = NEVER;

        @Nullable
        Changeover changeover;

        @Nullable
        Settlement settlement;

        Run(Confirmation confirmation) {
            this.confirmation = confirmation;
        }
    }

    /** A barrier that only a caller waits for, and that any member runs. */
    private record Errand(Confirmation confirmation, long giveUpAtNs, Runnable passed) {}

    public Barrier(
            Env env,
            Mesh mesh,
            RegistryState state,
            Voters voters,
            BrokerWatch brokers,
            Warden warden,
            Proposer proposer) {
        this.env = env;
        this.mesh = mesh;
        this.state = state;
        this.catalog = state.catalog();
        this.voters = voters;
        this.brokers = brokers;
        this.warden = warden;
        this.proposer = proposer;
    }

    /** The fences, the slots or the voters' progress have changed. */
    public void wake() {
        checkAtNs = Math.min(checkAtNs, restUntilNs);
    }

    /** Starts over, as each member does when the leader changes. */
    public void reset(boolean leading) {
        runs.clear();
        wake();
        inheritedUpTo = NEVER;
        if (leading) {
            firstMark = env.random().nextLong();
            proposer.propose(new Command.Mark(firstMark));
        }
    }

    public void onMark(long mark) {
        if (mark == firstMark) {
            inheritedUpTo = catalog.version();
        }
    }

    /** Whether this member leads, and has applied all that earlier leaders committed. */
    public boolean hasInherited() {
        return inheritedUpTo != NEVER;
    }

    /** Calls back once the room's brokers carry nothing without having this member's present catalog. */
    public void awaitBrokers(Room room, long giveUpAtNs, Runnable passed) {
        awaitBrokers(room, List.of(room.slotA(), room.slotB()), giveUpAtNs, passed);
    }

    /** The same for every slot's broker. */
    public void awaitAllBrokers(Room room, long giveUpAtNs, Runnable passed) {
        awaitBrokers(room, catalog.slots().stream().map(Slot::id).toList(), giveUpAtNs, passed);
    }

    private void awaitBrokers(Room room, List<Integer> slots, long giveUpAtNs, Runnable passed) {
        Fence fence = new Fence(catalog.version(), room.id(), room.name(), slots, true);
        errands.computeIfAbsent(fence.version(), _ -> new ArrayList<>(1))
                .add(new Errand(new Confirmation(mesh, fence), giveUpAtNs, passed));
        wake();
    }

    public void onAck(Link broker, FenceMessage.Ack ack) {
        if (!runs.isEmpty() || !errands.isEmpty()) {
            wake(); // a changeover may be waiting for any sign of life
        }
        Run run = runs.get(ack.version());
        if (run != null) {
            run.confirmation.onAck(broker, ack, env.nowNs());
        }
        errands.getOrDefault(ack.version(), List.of())
                .forEach(errand -> errand.confirmation().onAck(broker, ack, env.nowNs()));
    }

    public void onPromise(Link broker, FenceMessage.Promise promise) {
        Run run = runs.get(promise.version());
        if (run != null && run.changeover != null) {
            run.changeover.onPromise(broker, promise);
            wake();
        }
    }

    public void onSettled(Link broker, FenceMessage.Settled settled) {
        Run run = runs.get(settled.version());
        if (run != null && run.settlement != null) {
            run.settlement.onSettled(broker, settled, env.nowNs());
            wake();
        }
    }

    /**
     * Takes the steps that are due.
     *
     * @param afterErrands runs once after any number of {@link #awaitBrokers}' callbacks
     */
    public long onTick(long now, boolean leading, Runnable afterErrands) {
        if (now >= checkAtNs) {
            checkAtNs = NEVER;
            List<Fence> fences = leading ? fencesToRun() : List.of();
            int open = fences.size() + errands.size();
            restUntilNs = now + REST_NS_PER_FENCE * Math.max(0, open - 1);
            runs.keySet().removeIf(version -> state.fences().at(version) == null);
            if (open > 0) {
                Map<Lane, Blocked> byLane = voters.blocked();
                fences.forEach(fence -> advance(fence, byLane, now));
                if (!errands.isEmpty()) {
                    errands.values().forEach(each -> each.removeIf(errand -> ends(errand, byLane, now)));
                    errands.values().removeIf(List::isEmpty);
                    afterErrands.run();
                }
            }
        }
        return checkAtNs;
    }

    /** A fence that may be waiting for a later one, as a notice does for a slot's, must not take that one's turn. */
    private List<Fence> fencesToRun() {
        List<Fence> fences = new ArrayList<>();
        int turnsLeft = MAX_RUNS;
        for (Fence fence : state.fences().all()) {
            Room room = catalog.room(fence.roomId());
            boolean queues = fence.isOfRoom()
                    && (room == null || !room.notice().isGiven())
                    && !state.fences().isOvertaken(fence);
            if (!queues || turnsLeft-- > 0) {
                fences.add(fence);
            }
        }
        return fences;
    }

    private boolean ends(Errand errand, Map<Lane, Blocked> byLane, long now) {
        long againNs = errand.confirmation().advance(byLane, now);
        long passAtNs = errand.confirmation().silentAtNs();
        if (now >= passAtNs) {
            errand.passed().run();
        } else if (now < errand.giveUpAtNs()) {
            checkAtNs = Math.min(Math.min(checkAtNs, againNs), Math.min(passAtNs, errand.giveUpAtNs()));
            return false;
        }
        return true;
    }

    private void advance(Fence fence, Map<Lane, Blocked> byLane, long now) {
        Run run = runs.computeIfAbsent(fence.version(), _ -> new Run(new Confirmation(mesh, fence)));
        long passAtNs = Math.max(run.proposeAtNs, silentAtNs(fence, run, byLane, now));
        if (state.fences().waitNs(fence) > 0) {
            if (run.settlement == null) {
                run.settlement = new Settlement(mesh, fence);
            }
            checkAtNs = Math.min(checkAtNs, run.settlement.advance(now));
            passAtNs = Math.max(passAtNs, run.settlement.overAtNs());
        }
        if (state.fences().followsNamesake(fence)) {
            return;
        }
        if (now >= passAtNs) {
            if (fence.isOfRoom()) {
                proposer.propose(new Command.Pass(fence.version()));
            } else {
                warden.onPassed(fence);
            }
            run.proposeAtNs = now + PROPOSE_AGAIN_NS;
            passAtNs = run.proposeAtNs;
        }
        checkAtNs = Math.min(checkAtNs, passAtNs);
    }

    private long silentAtNs(Fence fence, Run run, Map<Lane, Blocked> byLane, long now) {
        if (state.fences().isOvertaken(fence)) {
            long waitNs = state.fences().waitNs(fence);
            run.waitEndsAtNs = waitNs == 0 ? NEVER : Math.min(run.waitEndsAtNs, now + waitNs);
            return Math.min(run.waitEndsAtNs, run.changeover == null ? NEVER : run.changeover.silentAtNs());
        }
        Room room = catalog.room(fence.roomId());
        if (room == null || !room.notice().isGiven()) {
            checkAtNs = Math.min(checkAtNs, run.confirmation.advance(byLane, now));
            return run.confirmation.silentAtNs();
        }
        if (run.changeover == null) {
            run.changeover = new Changeover(env, mesh, brokers, warden, proposer, fence);
        }
        Command renewal = state.renewalOf(fence);
        if (renewal != null
                && !room.notice().isScheduled()
                && (fence.version() <= inheritedUpTo || run.changeover.lacksALane())) {
            // An earlier leader may have left deadlines that this one cannot move.
            proposer.propose(renewal);
            checkAtNs = Math.min(checkAtNs, now + PROPOSE_AGAIN_NS);
            return NEVER;
        }
        Function<Slot, Blocked> blocked = slot -> Objects.requireNonNull(byLane.get(slot.lane()));
        long againNs = run.changeover.advance(
                room.notice(),
                slot -> blocked.apply(slot).bindsWordOn(fence),
                slot -> blocked.apply(slot).below() >= fence.version(),
                now);
        checkAtNs = Math.min(checkAtNs, againNs);
        return run.changeover.silentAtNs();
    }
}
