package com.stagecast.relay.control.registry.fencing;

import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.placement.Warden;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.Fence;
import com.stagecast.relay.control.registry.state.Fences;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.watch.BrokerWatch;
import com.stagecast.relay.control.registry.watch.Voters;
import com.stagecast.relay.control.registry.watch.Voters.Blocked;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Notice;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.RegistryDistance;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out when whatever a {@link Fence} shuts out can no longer be played anywhere. A fence that cuts at once needs a
 * {@link Confirmation}, and one that leaves its holder talking, under notice, a {@link Changeover}.
 *
 * <p>A barrier is looked at only when its own timer is due, or when there is news for it: the voters have reached its version, a
 * broker has answered it, its room's fences have changed, or a slot has.
 *
 * <p>What it learns is true whoever leads, and none of it is stored: a new leader starts each barrier over.
 */
public final class Barrier {
    private static final long PROPOSE_AGAIN_NS = 200 * Timing.MS;
    private static final long NEVER = Long.MAX_VALUE;

    /**
     * Of the fences that cut a small room at once, the oldest go first and the rest wait their turn. To ask about every room at once
     * would leave no time to hear the answers.
     */
    public static final int MAX_RUNS = 4096;

    /** The more barriers are open, the longer news is gathered, so that each broker gets few datagrams. */
    private static final long GATHER_NS_PER_RUN = 20_000;

    /** Within one region. */
    private static final long LONGEST_GATHER_NS = 10 * Timing.MS;

    private final Env env;
    private final ClusterClock clock;
    private final RegistryDistance distance;
    private final RegistryState state;
    private final Catalog catalog;
    private final Fences fences;
    private final Voters voters;
    private final BrokerWatch brokers;
    private final Warden warden;
    private final Proposer proposer;
    private final ToBrokers toBrokers;
    private final Agenda agenda = new Agenda();
    private final NavigableMap<Long, Run> runs = new TreeMap<>();

    /** The same, for the many look-ups of one. */
    private final Long2ObjectMap<Run> byVersion = new Long2ObjectOpenHashMap<>();

    private final NavigableMap<Long, List<Errand>> errands = new TreeMap<>();
    private final NavigableMap<Long, Run> awaitingTurn = new TreeMap<>();
    private final Set<Run> havingTurn = new HashSet<>();
    private final Map<String, Set<Run>> awaitingBroker = new HashMap<>();
    private Map<Lane, Blocked> blocked = Map.of(Lane.A, new Blocked(0, 0), Lane.B, new Blocked(0, 0));
    private boolean votersMayHaveMoved;
    private boolean leading;
    private long inheritedUpTo = NEVER;
    private long firstMark;
    private long gatherUntilNs;

    public Barrier(
            Env env,
            Mesh mesh,
            RegistryState state,
            Voters voters,
            BrokerWatch brokers,
            Warden warden,
            Proposer proposer) {
        this.env = env;
        clock = mesh.clock();
        distance = mesh.registryDistance();
        this.state = state;
        this.catalog = state.catalog();
        this.fences = state.fences();
        this.voters = voters;
        this.brokers = brokers;
        this.warden = warden;
        this.proposer = proposer;
        toBrokers = new ToBrokers(mesh);
        fences.watch(this::onChanged);
        mesh.feed().watch(change -> {
            if (change.entry() == null || change.entry() instanceof Slot) {
                wakeBetween(0, NEVER);
            }
        });
    }

    /** The log or the voters have moved on. */
    public void onProgress() {
        votersMayHaveMoved = true;
    }

    /** Starts over, as each member does when the leader changes. */
    public void reset(boolean nowLeading) {
        leading = nowLeading;
        List.copyOf(runs.values()).forEach(Run::end);
        inheritedUpTo = NEVER;
        if (leading) {
            fences.all().forEach(this::wake);
            firstMark = env.random().nextLong();
            proposer.propose(new Command.Mark(firstMark));
        }
    }

    public void onMark(long mark) {
        if (mark == firstMark) {
            inheritedUpTo = catalog.version();
            wakeBetween(0, NEVER);
        }
    }

    /** Whether this member leads, and has applied all that earlier leaders committed. */
    public boolean hasInherited() {
        return inheritedUpTo != NEVER;
    }

    /** Calls back once the room's brokers carry nothing without having this member's present catalog. */
    public void awaitBrokers(Room room, long giveUpAtNs, Runnable passed) {
        awaitBrokers(
                room, Objects.requireNonNullElse(catalog.room(room.id()), room).slots(), giveUpAtNs, passed);
    }

    /** The same for every slot's broker. */
    public void awaitAllBrokers(Room room, long giveUpAtNs, Runnable passed) {
        awaitBrokers(room, catalog.slots().stream().map(Slot::id).toList(), giveUpAtNs, passed);
    }

    private void awaitBrokers(Room room, List<Integer> slots, long giveUpAtNs, Runnable passed) {
        Errand errand =
                new Errand(new Fence(catalog.version(), room.id(), room.name(), slots, true), giveUpAtNs, passed);
        errands.computeIfAbsent(catalog.version(), _ -> new ArrayList<>(1)).add(errand);
        wake(errand);
    }

    public void onAck(Link broker, FenceMessage.Ack ack) {
        votersMayHaveMoved = true; // the brokers' word can retire a lone voter
        awaiting(broker.node()).forEach(this::wake);
        awaiting(broker.node()).clear();
        Run run = byVersion.get(ack.version());
        if (run != null) {
            run.confirmation.onAck(broker, ack, env.nowNs());
            if (run.changeover != null) {
                run.changeover.onAck(broker, ack);
            }
            wake(run);
        }
        for (Errand errand : errands.getOrDefault(ack.version(), List.of())) {
            errand.confirmation.onAck(broker, ack, env.nowNs());
            wake(errand);
        }
    }

    public void onPromise(Link broker, FenceMessage.Promise promise) {
        Run run = byVersion.get(promise.version());
        if (run != null && run.changeover != null) {
            run.changeover.onPromise(broker, promise);
            wake(run);
        }
    }

    /** Any member speaks for a lane whose voters have the wait, so that a hand-off outlasts the loss of a broker with the leader. */
    public void onSettle(Link broker, FenceMessage.Settle settle) {
        if (Math.min(catalog.version(), voters.blockedBelow(settle.lane())) >= settle.scheduledBy()) {
            Run run = byVersion.get(settle.version());
            boolean hadNone =
                    run != null && run.changeover != null && run.changeover.isTooSoonToHoldOver(settle.lane());
            toBrokers.send(
                    broker.node(),
                    new FenceMessage.Settled(
                            settle.room(),
                            settle.version(),
                            hadNone ? 0 : Confirmation.QUIET_NS,
                            FenceMessage.Settled.UNKNOWN));
        }
    }

    public void onSettled(Link broker, FenceMessage.Settled settled) {
        Run run = byVersion.get(settled.version());
        if (run != null && run.settlement != null) {
            run.settlement.onSettled(broker, settled, env.nowNs());
            wake(run);
        }
    }

    public long onTick(long now) {
        if (now < gatherUntilNs) {
            return gatherUntilNs;
        }
        if (votersMayHaveMoved && !(runs.isEmpty() && errands.isEmpty())) {
            votersMayHaveMoved = false;
            Map<Lane, Blocked> before = blocked;
            blocked = voters.blocked();
            for (Lane lane : Lane.values()) {
                Blocked old = Objects.requireNonNull(before.get(lane));
                wakeBetween(old.below(), blockedIn(lane).below());
                wakeBetween(old.afterRestartBelow(), blockedIn(lane).afterRestartBelow());
            }
        }
        long nextNs = agenda.run(now);
        while (havingTurn.size() < MAX_RUNS && !awaitingTurn.isEmpty()) {
            Run oldest = awaitingTurn.pollFirstEntry().getValue();
            havingTurn.add(oldest);
            wake(oldest);
            nextNs = now;
        }
        if (toBrokers.flush()) {
            gatherUntilNs = now + Math.min(distance.gatherNs(LONGEST_GATHER_NS), (runs.size() - 1) * GATHER_NS_PER_RUN);
        }
        return nextNs;
    }

    private void onChanged(Fence fence) {
        if (leading) {
            wake(fence);
            fences.namesakesOf(fence).forEach(this::wake);
        }
    }

    private void wakeBetween(long afterVersion, long lastVersion) {
        if (afterVersion < lastVersion) {
            runs.subMap(afterVersion, false, lastVersion, true).values().forEach(this::wake);
            errands.subMap(afterVersion, false, lastVersion, true).values().forEach(all -> all.forEach(this::wake));
        }
    }

    private void wake(Fence fence) {
        Run run = byVersion.get(fence.version());
        if (run == null) {
            run = new Run(fence);
            byVersion.put(fence.version(), run);
            runs.put(fence.version(), run);
        }
        wake(run);
    }

    private void wake(Agenda.Task task) {
        agenda.add(task, 0);
    }

    private Set<Run> awaiting(String broker) {
        return awaitingBroker.computeIfAbsent(broker, _ -> new LinkedHashSet<>());
    }

    private Blocked blockedIn(Lane lane) {
        return Objects.requireNonNull(blocked.get(lane));
    }

    /** A barrier that only a caller waits for, and that any member runs. */
    private final class Errand extends Agenda.Task {
        final Confirmation confirmation;
        private final long version;
        private final long giveUpAtNs;
        private final Runnable passed;

        Errand(Fence fence, long giveUpAtNs, Runnable passed) {
            this.giveUpAtNs = giveUpAtNs;
            this.passed = passed;
            version = fence.version();
            confirmation = new Confirmation(catalog, toBrokers, fence);
        }

        @Override
        long advance(long now) {
            long againNs = confirmation.advance(blocked, now);
            long endsAtNs = Math.min(confirmation.silentAtNs(), giveUpAtNs);
            if (now < endsAtNs) {
                return Math.min(againNs, endsAtNs);
            }
            errands.computeIfPresent(version, (_, all) -> all.remove(this) && all.isEmpty() ? null : all);
            if (now >= confirmation.silentAtNs()) {
                passed.run();
            }
            return NEVER;
        }
    }

    /** The leader's barrier for one committed fence. */
    private final class Run extends Agenda.Task {
        final Confirmation confirmation;

        @Nullable
        Changeover changeover;

        @Nullable
        Settlement settlement;

        private final Fence fence;
        private String awaitedBroker = "";
        private long proposeAtNs;
        private long waitEndsAtNs = NEVER;
        private long againNs;
        private boolean hasEnded;

        Run(Fence fence) {
            this.fence = fence;
            confirmation = new Confirmation(catalog, toBrokers, fence);
        }

        void end() {
            hasEnded = true;
            runs.remove(fence.version(), this);
            byVersion.remove(fence.version(), this);
            awaitingTurn.remove(fence.version(), this);
            havingTurn.remove(this);
            await("");
        }

        @Override
        long advance(long now) {
            if (hasEnded || fences.at(fence.version()) == null) {
                end();
                return NEVER;
            }
            againNs = NEVER;
            long passAtNs = Math.max(proposeAtNs, silentAtNs(now));
            if (fences.waitNs(fence) > 0) {
                if (settlement == null) {
                    settlement = new Settlement(catalog, toBrokers, fence);
                }
                againNs = Math.min(againNs, settlement.advance(Barrier.this::blockedIn, now));
                passAtNs = Math.max(passAtNs, settlement.overAtNs());
            }
            if (fences.followsNamesake(fence)) {
                return againNs;
            }
            if (now >= passAtNs) {
                proposer.propose(new Command.Pass(fence.version()));
                proposeAtNs = now + PROPOSE_AGAIN_NS;
                passAtNs = proposeAtNs;
            }
            return Math.min(againNs, passAtNs);
        }

        private long silentAtNs(long now) {
            if (fences.isOvertaken(fence)) {
                // It waits for a later fence, as a notice may for a slot's, so neither may keep that one from its turn.
                awaitingTurn.remove(fence.version());
                havingTurn.remove(this);
                long waitNs = fences.waitNs(fence);
                waitEndsAtNs = waitNs == 0 ? NEVER : Math.min(waitEndsAtNs, now + waitNs);
                return Math.min(waitEndsAtNs, changeover == null ? NEVER : changeover.silentAtNs());
            }
            Room room = catalog.room(fence.roomId());
            if (room != null && room.notice().isGiven() && !fence.isOfMove()) {
                return changeOver(room.notice(), now);
            }
            if (fence.isOfRoom() && (room == null || !room.isMain()) && !havingTurn.contains(this)) {
                awaitingTurn.put(fence.version(), this);
                return NEVER;
            }
            againNs = confirmation.advance(blocked, now);
            return confirmation.silentAtNs();
        }

        private long changeOver(Notice notice, long now) {
            if (changeover == null) {
                changeover = new Changeover(env, catalog, toBrokers, brokers, warden, proposer, fence);
            }
            boolean isSpoilt = !notice.isScheduled() && (fence.version() <= inheritedUpTo || changeover.lacksALane());
            Command renewal = isSpoilt ? state.renewalOf(fence) : null;
            if (renewal != null) {
                // An earlier leader may have left deadlines that this one cannot move.
                proposer.propose(renewal);
                againNs = now + BrokerWatch.PROBE_INTERVAL_NS;
                return NEVER;
            }
            againNs = changeover.advance(notice, notice.untilCueNs(clock.nowMs()), blocked, now);
            await(changeover.awaitedBroker());
            return changeover.silentAtNs();
        }

        private void await(String broker) {
            if (!awaitedBroker.isEmpty()) {
                awaiting(awaitedBroker).remove(this);
            }
            awaitedBroker = broker;
            if (!broker.isEmpty()) {
                awaiting(broker).add(this);
            }
        }
    }
}
