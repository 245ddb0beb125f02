package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.Readiness;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.seam.Build;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An operator who restarts a simulated cluster's nodes on another build, as the manual says. Each method runs the world. */
final class Rollout {
    private static final long POLL_NS = Timing.SECOND / 4;
    private static final long WELL_WITHIN_NS = 30 * Timing.SECOND;

    /** The registry's view is this old at most, so it may not show a restart sooner. */
    private static final long NOTICED_NS = 2 * Timing.SECOND;

    private static final long DRAIN_MS = 1500;

    private final SimCluster cluster;

    Rollout(SimCluster cluster) {
        this.cluster = cluster;
    }

    /** The nodes that restart together: each host of one cell, each broker, each member of the registry, and the other cells' hosts. */
    List<List<Node>> steps() {
        List<List<Node>> steps = new ArrayList<>(hosts(node -> node.cell().equals("cell-1")));
        cluster.layout().nodes(Role.BROKER, "").stream()
                .sorted(Comparator.comparing(Node::lane).thenComparing(broker -> !broker.spare()))
                .forEach(broker -> steps.add(List.of(broker)));
        cluster.layout().nodes(Role.REGISTRY, "").forEach(member -> steps.add(List.of(member)));
        steps.addAll(hosts(node -> !node.cell().isEmpty() && !node.cell().equals("cell-1")));
        return steps;
    }

    private List<List<Node>> hosts(Predicate<Node> wanted) {
        return List.copyOf(cluster.layout().nodes().stream()
                .filter(wanted)
                .collect(Collectors.groupingBy(Node::machine, LinkedHashMap::new, Collectors.toList()))
                .values());
    }

    void restart(List<Node> nodes, Build build, boolean drainsFirst, long downNs) {
        List<Node> drained = nodes.stream()
                .filter(node -> drainsFirst && node.has(Role.VOICE))
                .toList();
        for (Node server : drained) {
            cluster.ok(new Write.Drain(Write.Target.NODE, server.name(), DRAIN_MS));
            cluster.world().runFor(DRAIN_MS * Timing.MS);
        }
        nodes.forEach(cluster.fleet()::kill);
        cluster.world().runFor(downNs);
        for (Node node : nodes) {
            cluster.node(node.name()).setBuild(build);
            cluster.fleet().start(node);
            requireRuns(node, build);
        }
        drained.forEach(server -> cluster.ok(new Write.CancelDrain(Write.Target.NODE, server.name())));
    }

    void requireRuns(Node node, Build build) {
        Class<?> role = cluster.node(node.name()).guest().role().getClass();
        if (!role.getClassLoader().equals(build.getClass().getClassLoader())) {
            throw new IllegalStateException(node.name() + " runs another build's " + role);
        }
    }

    /** Where a voice server is among the nodes that have just come back, its listeners are given time to find new standbys. */
    void awaitWell(List<Node> back) {
        boolean tookStandbys = back.stream().anyMatch(node -> node.has(Role.VOICE));
        long untilNs = cluster.world().nowNs() + WELL_WITHIN_NS;
        cluster.world().runFor(tookStandbys ? (long) (RandomScenario.USUAL_SETTLE_S * Timing.SECOND) : NOTICED_NS);
        for (List<String> awaited = awaited(); !awaited.isEmpty(); awaited = awaited()) {
            if (cluster.world().nowNs() > untilNs) {
                throw new IllegalStateException("these never became well: " + awaited);
            }
            cluster.world().runFor(POLL_NS);
        }
    }

    private List<String> awaited() {
        ClusterInfo info = cluster.ok(new Read.GetCluster());
        Stream<String> troubled = info.nodes().stream()
                .filter(node -> !node.trouble().isEmpty())
                .map(node -> node.name() + ": " + node.trouble());
        return Stream.concat(Readiness.awaited(info).stream(), troubled).toList();
    }
}
