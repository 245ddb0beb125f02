package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.Fence;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out when whatever a {@link Fence} shuts out can no longer be played anywhere. For each of its slots:
 *
 * <ol>
 *   <li>enough voters to block any majority reach the fence, so that every later lease carries it;
 *   <li>only then the broker confirms it, or the last lease without it is waited out;
 *   <li>the last frame that the broker admitted grows too old to be played.
 * </ol>
 *
 * <p>A fence that leaves its holder talking, under notice, is a {@link Changeover}'s.
 *
 * <p>A lone voter need not reach the fence if the broker confirms it, so a cluster of one cell can lose a bridge.
 *
 * <p>What it learns is true whoever leads, and none of it is stored: a new leader starts each barrier over.
 */
final class Barrier {
    private static final long LEASE_WAIT_NS =
            Timing.BROKER_LEASE_NS + Timing.BROKER_LEASE_NS / Timing.DRIFT_DIVISOR + Timing.CLOCK_MARGIN_NS;
    private static final long QUIET_NS = Timing.MAX_AGE_NS + Timing.CLOCK_MARGIN_NS;
    private static final long FIRST_RETRY_NS = 25 * Timing.MS;
    private static final long LONGEST_RETRY_NS = 500 * Timing.MS;
    private static final long PROPOSE_AGAIN_NS = 200 * Timing.MS;
    private static final long NEVER = Long.MAX_VALUE;

    /** Ten times what a look at a fence costs. News and fences both grow with the hand-offs, and each look is at all. */
    private static final long REST_NS_PER_FENCE = 40_000;

    private final Env env;
    private final Mesh mesh;
    private final RegistryState state;
    private final Catalog catalog;
    private final Voters voters;
    private final BrokerWatch brokers;
    private final Proposer proposer;
    private final Map<Long, Run> runs = new HashMap<>();
    private final Writer out = new Writer();
    private long checkAtNs;
    private long restUntilNs;

    private static final class Run {
        final List<Watch> watches;
        long proposeAtNs;

        @Nullable
        Changeover changeover;

        Run(Fence fence) {
            watches = fence.slots().stream().map(Watch::new).toList();
        }
    }

    /** What {@link Voters} says of a lane, worked out once for all fences. */
    private record Blocked(long below, long afterRestartBelow) {}

    /** What is known of one slot. */
    private static final class Watch {
        final int slot;
        long silentAtNs = NEVER;
        long queryAtNs = NEVER;
        long retryNs = FIRST_RETRY_NS;
        String asked = "";

        Watch(int slot) {
            this.slot = slot;
        }
    }

    Barrier(Env env, Mesh mesh, RegistryState state, Voters voters, BrokerWatch brokers, Proposer proposer) {
        this.env = env;
        this.mesh = mesh;
        this.state = state;
        this.catalog = state.catalog();
        this.voters = voters;
        this.brokers = brokers;
        this.proposer = proposer;
    }

    /** The fences, the slots or the voters' progress have changed. */
    void wake() {
        checkAtNs = Math.min(checkAtNs, restUntilNs);
    }

    /** Forgets everything, as a member does that no longer leads. */
    void reset() {
        runs.clear();
        wake();
    }

    void onAck(Link broker, FenceMessage.Ack ack) {
        if (!runs.isEmpty()) {
            wake(); // a changeover may be waiting for any sign of life
        }
        Run run = runs.get(ack.version());
        Fence fence = state.fences().at(ack.version());
        if (run == null || fence == null) {
            return;
        }
        for (Watch watch : run.watches) {
            if (watch.asked.equals(broker.node())) {
                watch.silentAtNs =
                        Math.min(watch.silentAtNs, env.nowNs() + Math.max(0, quietWaitNs(fence) - ack.quietNs()));
                watch.queryAtNs = NEVER;
            }
        }
    }

    void onPromise(Link broker, FenceMessage.Promise promise) {
        Run run = runs.get(promise.version());
        if (run != null && run.changeover != null) {
            run.changeover.onPromise(broker, promise);
            wake();
        }
    }

    long onTick(long now) {
        if (now >= checkAtNs) {
            checkAtNs = NEVER;
            restUntilNs =
                    now + REST_NS_PER_FENCE * Math.max(0, state.fences().all().size() - 1);
            runs.keySet().removeIf(version -> state.fences().at(version) == null);
            if (!state.fences().all().isEmpty()) {
                List<Blocked> byLane = Stream.of(Lane.values())
                        .map(lane -> new Blocked(voters.blockedBelow(lane), voters.blockedAfterRestartBelow(lane)))
                        .toList();
                state.fences().all().forEach(fence -> advance(fence, byLane, now));
            }
        }
        return checkAtNs;
    }

    private void advance(Fence fence, List<Blocked> byLane, long now) {
        Run run = runs.computeIfAbsent(fence.version(), _ -> new Run(fence));
        long passAtNs = Math.max(run.proposeAtNs, silentAtNs(fence, run, byLane, now));
        if (state.fences().followsNamesake(fence)) {
            return;
        }
        if (now >= passAtNs) {
            proposer.propose(new Command.Pass(fence.version()));
            run.proposeAtNs = now + PROPOSE_AGAIN_NS;
            passAtNs = run.proposeAtNs;
        }
        checkAtNs = Math.min(checkAtNs, passAtNs);
    }

    private long silentAtNs(Fence fence, Run run, List<Blocked> byLane, long now) {
        if (state.fences().isOvertaken(fence)) {
            return run.changeover == null ? NEVER : run.changeover.silentAtNs();
        }
        Room room = catalog.room(fence.roomId());
        if (room == null || !room.notice().isGiven()) {
            return watch(fence, run, byLane, now);
        }
        if (run.changeover == null) {
            run.changeover = new Changeover(env, mesh, brokers, proposer, fence);
        }
        long againNs = run.changeover.advance(
                room.notice(),
                slot -> mayTakeWord(fence, slot, byLane.get(slot.lane().ordinal())),
                slot -> byLane.get(slot.lane().ordinal()).below() >= fence.version() && voters.areInTouch(slot.lane()),
                now);
        checkAtNs = Math.min(checkAtNs, againNs);
        return run.changeover.silentAtNs();
    }

    private long watch(Fence fence, Run run, List<Blocked> byLane, long now) {
        long silentAtNs = 0;
        for (Watch watch : run.watches) {
            Slot slot = Objects.requireNonNull(catalog.slot(watch.slot));
            if (!fence.isPast(slot)) {
                if (watch.silentAtNs == NEVER) {
                    begin(fence, slot, watch, byLane.get(slot.lane().ordinal()), now);
                }
                if (now >= watch.queryAtNs) {
                    query(fence, slot, watch, now);
                }
                checkAtNs = Math.min(checkAtNs, watch.queryAtNs);
                silentAtNs = Math.max(silentAtNs, watch.silentAtNs);
            }
        }
        return silentAtNs;
    }

    private void begin(Fence fence, Slot slot, Watch watch, Blocked blocked, long now) {
        if (blocked.below() >= fence.version()) {
            watch.silentAtNs = now + LEASE_WAIT_NS + quietWaitNs(fence);
            watch.queryAtNs = now;
            watch.retryNs = FIRST_RETRY_NS;
        } else if (watch.asked.isEmpty() && mayTakeWord(fence, slot, blocked)) {
            watch.queryAtNs = now;
        }
    }

    /** Whether the slot's broker, should it restart and forget what it said, can get no lease without the fence. */
    private boolean mayTakeWord(Fence fence, Slot slot, Blocked blocked) {
        return blocked.below() >= fence.version()
                || (blocked.afterRestartBelow() >= fence.version() && brokers.wordOutlivesRestart(slot.lastHolder()));
    }

    private void query(Fence fence, Slot slot, Watch watch, long now) {
        watch.asked = slot.lastHolder();
        watch.queryAtNs = now + watch.retryNs < watch.silentAtNs ? now + watch.retryNs : NEVER;
        watch.retryNs = Math.min(watch.retryNs * 3 / 2, LONGEST_RETRY_NS);
        Link broker = mesh.link(watch.asked, Role.BROKER);
        if (broker != null) {
            broker.send(new FenceMessage.Query(fence.roomId(), fence.version()).write(out));
        }
    }

    private static long quietWaitNs(Fence fence) {
        return fence.fast() ? 0 : QUIET_NS;
    }
}
