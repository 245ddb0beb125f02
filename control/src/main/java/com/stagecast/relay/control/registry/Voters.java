package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.Fence;
import com.stagecast.relay.control.registry.state.FormerVoters;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How far the bridges have got, and from that, which catalog version every lease from the cells must carry. A bridge's
 * progress stays true for ever, so every member keeps it, and a new leader has it at hand.
 */
final class Voters {
    private static final long HEARD_WITHIN_NS = Timing.SECOND;

    /** Longer than a bridge takes to restart. */
    private static final long REPLACE_AFTER_NS = 10 * Timing.SECOND;

    private final Env env;
    private final RegistryState state;
    private final Catalog catalog;
    private final long startedNs;
    private final Map<String, Report> reports = new HashMap<>();

    private record Report(long version, long atNs) {}

    /**
     * The catalog versions below which the cells can grant a lane's brokers no lease from now on.
     *
     * @param afterRestartBelow for one that has restarted, and takes no lease from a lone voter before one from the registry
     */
    record Blocked(long below, long afterRestartBelow) {
        /** Whether a broker, should it restart and forget what it said, can get no lease without the fence. */
        boolean bindsWordOn(Fence fence) {
            return afterRestartBelow >= fence.version();
        }
    }

    Voters(Env env, RegistryState state) {
        this.env = env;
        this.state = state;
        this.catalog = state.catalog();
        this.startedNs = env.nowNs();
    }

    /** Says whether it may move a barrier, which a cell that claims ever more cannot keep doing. */
    boolean onProgress(Link roomServer, FenceMessage.Progress progress) {
        Node bridge = catalog.node(progress.bridge());
        if (bridge == null || !bridge.has(Role.BRIDGE) || !bridge.cell().equals(roomServer.cell())) {
            env.counters().dropped("progress_of_foreign_bridge").increment();
            return false;
        }
        long before = version(bridge.name());
        reports.put(bridge.name(), new Report(Math.max(before, progress.version()), env.nowNs()));
        return progress.version() > before && before < catalog.version();
    }

    /** From now on the cells can grant a broker of this lane no lease with a version below this. */
    long blockedBelow(Lane lane) {
        return blockedBelow(lane, this::reachedByBlockingSet);
    }

    Map<Lane, Blocked> blocked() {
        return Stream.of(Lane.values())
                .collect(Collectors.toMap(
                        lane -> lane,
                        lane -> new Blocked(blockedBelow(lane), blockedBelow(lane, this::reachedAfterRestart))));
    }

    private long reachedAfterRestart(List<String> voters) {
        return voters.size() == 1 ? Long.MAX_VALUE : reachedByBlockingSet(voters);
    }

    private long blockedBelow(Lane lane, ToLongFunction<List<String>> reached) {
        long version = reached.applyAsLong(catalog.voters(lane));
        for (FormerVoters former : state.formerVoters()) {
            if (former.lane() == lane && !isRetired(former)) {
                version = Math.min(version, reached.applyAsLong(former.voters()));
            }
        }
        return version;
    }

    boolean isHeard(String bridge) {
        return reports.containsKey(bridge) && silentNs(bridge) < HEARD_WITHIN_NS;
    }

    /** Whether enough of a lane's voters are heard for a barrier to pass. */
    boolean areInTouch(Lane lane) {
        List<String> voters = catalog.voters(lane);
        return voters.stream().filter(this::isHeard).count() >= blockingSetSize(voters);
    }

    /** For the leader: finishes changes of voters, and gives a cell's vote to a bridge that can cast it. */
    void tend(Proposer proposer) {
        state.formerVoters().stream()
                .filter(this::isRetired)
                .forEach(former -> proposer.propose(new Command.Retire(former.lane(), former.until())));
        for (Node bridge : catalog.nodes(Role.BRIDGE)) {
            Cell cell = catalog.cell(bridge.cell());
            String voter = cell == null ? bridge.name() : cell.voter(bridge.lane());
            boolean needed = voter.isEmpty() || silentNs(voter) > REPLACE_AFTER_NS;
            if (needed && isHeard(bridge.name()) && areInTouch(bridge.lane())) {
                proposer.propose(new Command.Enlist(bridge.name()));
            }
        }
        reports.keySet().removeIf(bridge -> catalog.node(bridge) == null);
    }

    /** Each of their majorities now holds a vote that is good only with a catalog in which they are replaced. */
    private boolean isRetired(FormerVoters former) {
        return reachedByBlockingSet(former.voters()) >= former.until();
    }

    private long reachedByBlockingSet(List<String> voters) {
        long[] versions = voters.stream().mapToLong(this::version).sorted().toArray();
        return voters.isEmpty() ? Long.MAX_VALUE : versions[versions.length - blockingSetSize(voters)];
    }

    /**
     * The fewest voters who share two with every majority, since one may be lying. In a small cluster that would be all of
     * them, and a dead cell would stop every hand-off, so there they share one.
     */
    private static int blockingSetSize(List<String> voters) {
        int sharingOne = voters.size() - voters.size() / 2;
        return sharingOne + 1 < voters.size() ? sharingOne + 1 : sharingOne;
    }

    private long version(String bridge) {
        Report report = reports.get(bridge);
        return report == null ? 0 : report.version();
    }

    private long silentNs(String bridge) {
        Report report = reports.get(bridge);
        return env.nowNs() - (report == null ? startedNs : report.atNs());
    }
}
