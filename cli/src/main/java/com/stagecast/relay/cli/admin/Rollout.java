package com.stagecast.relay.cli.admin;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.cli.admin.ClusterWatch.Spell;
import com.stagecast.relay.cli.admin.UpgradeOrder.Stage;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.ClusterInfo.CellInfo;
import com.stagecast.relay.control.ops.ClusterInfo.Health;
import com.stagecast.relay.control.ops.ClusterInfo.NodeInfo;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.protocol.wire.Role;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Takes a running cluster to one build, a node at a time. It keeps nothing, so one that was stopped can be run again. */
final class Rollout {
    /** A node that has just started gives its speakers and subscribers 2 s to come back, and the registry hears of it later. */
    private static final int SETTLES_IN_S = 5;

    private final ClusterWatch.Source source;
    private final ClusterWatch watch;
    private final Hosts hosts;
    private final String build;
    private final int forS;

    /** What only the operator knows how to do. Each call returns once the old processes have ended. */
    interface Hosts {
        void restart(NodeInfo node) throws IOException, InterruptedException;

        boolean canReplaceJoinedServers();

        void replaceJoinedServers(String cell) throws IOException, InterruptedException;
    }

    Rollout(ClusterWatch.Source source, Hosts hosts, String build, Patience patience) {
        this.source = source;
        this.watch = new ClusterWatch(source, patience.withinS);
        this.hosts = hosts;
        this.build = build;
        this.forS = patience.forS;
    }

    /** Begins only in a sound cluster, and compares every cell after each stage with how it was before it. */
    void forward(List<Stage> stages) throws IOException, InterruptedException {
        source.note("Checking the cluster for " + forS + " s");
        Spell well = watch.await(
                "the cluster is not safe to upgrade",
                forS,
                now -> concat(
                        faults(now),
                        inCells(
                                now,
                                (cell, check) -> stages.stream()
                                                .anyMatch(stage -> stage.cell().equals(cell))
                                        ? check.risks()
                                        : List.of())),
                _ -> List.of());
        for (Stage stage : stages) {
            for (NodeInfo node : stage.nodes()) {
                restart(node, false);
            }
            replaceJoinedServers(stage, false);
            source.note("Checking the cluster for " + forS + " s, after " + stage.name());
            Map<String, CellCheck.Baseline> before = baselines(well);
            well = watch.await(
                    "the cluster is worse after " + stage.name(),
                    forS,
                    now -> concat(
                            faults(now),
                            inCells(
                                    now,
                                    (cell, check) -> Stream.ofNullable(before.get(cell))
                                            .flatMap(baseline -> check.losses(baseline).stream())
                                            .toList())),
                    spell -> inCells(
                            spell.last(),
                            (cell, check) -> Stream.ofNullable(before.get(cell))
                                    .flatMap(baseline ->
                                            check
                                                    .faultInReportsSince(new CellCheck(spell.first(), cell), baseline)
                                                    .stream())
                                    .toList()));
        }
    }

    /** For a cluster that a build has harmed: it asks only that no restart leaves a fault that was not there before. */
    void back(List<Stage> stages) throws IOException, InterruptedException {
        Set<String> planned = stages.stream()
                .flatMap(stage -> stage.nodes().stream())
                .map(NodeInfo::name)
                .collect(Collectors.toSet());
        // These carry nothing, and may need each other in order to come up.
        ClusterInfo cluster = source.look();
        List<NodeInfo> down = cluster.nodes().stream()
                .filter(node -> planned.contains(node.name()) && doesNoWork(node, cluster))
                .toList();
        for (NodeInfo node : down) {
            source.note("Restarting " + node.name() + ", which does no work");
            try {
                hosts.restart(node);
            } catch (Failure e) {
                source.note(e.getMessage() + ", so going on with the others");
            }
        }
        if (!down.isEmpty()) {
            watch.await(
                    "not all nodes have come back. Repair each, or drain it to leave it out",
                    SETTLES_IN_S,
                    now -> missing(now, down),
                    _ -> List.of());
        }
        for (Stage stage : stages.reversed()) {
            replaceJoinedServers(stage, true);
            for (NodeInfo node : stage.nodes().reversed()) {
                restart(node, true);
            }
        }
    }

    private void restart(NodeInfo node, boolean despiteFaults) throws IOException, InterruptedException {
        Predicate<NodeInfo> isOld = each -> each.name().equals(node.name()) && UpgradeOrder.needs(each, build);
        ClusterInfo before = awaitTurn(node.name(), isOld, despiteFaults);
        if (before.nodes().stream().anyMatch(isOld)) {
            source.note("Restarting " + node.name() + " on " + node.machine());
            hosts.restart(node);
            awaitReturn(node.name(), now -> missing(now, List.of(node)), faults(before));
        }
    }

    private void replaceJoinedServers(Stage stage, boolean back) throws IOException, InterruptedException {
        // Those whose build does not start are not listed.
        boolean mayBeUnlisted = back && !stage.cell().isEmpty() && hosts.canReplaceJoinedServers();
        if (stage.joined().isEmpty() && !mayBeUnlisted) {
            return;
        }
        String name = "the joined servers of " + stage.cell();
        Predicate<NodeInfo> isOld = node ->
                node.cell().equals(stage.cell()) && Joined.isName(node.name()) && UpgradeOrder.needs(node, build);
        ClusterInfo before = awaitTurn(name, isOld, back);
        if (mayBeUnlisted || before.nodes().stream().anyMatch(isOld)) {
            source.note("Replacing " + name);
            try {
                hosts.replaceJoinedServers(stage.cell());
            } catch (Failure e) {
                if (!stage.joined().isEmpty()) {
                    throw e;
                }
                source.note(e.getMessage() + ", which may have none");
            }
            awaitReturn(
                    name,
                    now -> now.nodes().stream()
                            .filter(isOld)
                            .map(this::whyNotBack)
                            .toList(),
                    faults(before));
        }
    }

    /** Returns the last look. It may show a build that was unknown when the order was made. */
    private ClusterInfo awaitTurn(String name, Predicate<NodeInfo> toStop, boolean despiteFaults)
            throws IOException, InterruptedException {
        return watch.await(
                        "it is not safe to stop " + name,
                        0,
                        now -> concat(
                                despiteFaults ? List.of() : faults(now),
                                concat(
                                        CellCheck.speakersAtRisk(
                                                now.nodes().stream().filter(toStop)),
                                        now.nodes().stream()
                                                .filter(toStop)
                                                .flatMap(node -> groupsAtRisk(now, node))
                                                .toList())),
                        _ -> List.of())
                .last();
    }

    /** A member that starts waits for all the others, or for a majority without itself. */
    private static Stream<String> groupsAtRisk(ClusterInfo cluster, NodeInfo toStop) {
        return Stream.of(Role.REGISTRY, Role.DIRECTORY)
                .filter(toStop.roles()::contains)
                .flatMap(role -> {
                    List<NodeInfo> others = cluster.nodes().stream()
                            .filter(node -> node.roles().contains(role) && !node.equals(toStop))
                            .filter(node -> role == Role.REGISTRY || node.cell().equals(toStop.cell()))
                            .toList();
                    List<NodeInfo> away = others.stream()
                            .filter(node -> node.health() == Health.DOWN)
                            .toList();
                    return others.size() - away.size() > (others.size() + 1) / 2
                            ? Stream.empty()
                            : away.stream().map(node -> "its group would stop until " + node.name() + " is back");
                });
    }

    private void awaitReturn(String name, Function<ClusterInfo, List<String>> missing, List<String> known)
            throws IOException, InterruptedException {
        watch.await(
                "the cluster has not come back well from restarting " + name,
                SETTLES_IN_S,
                now -> {
                    List<String> away = missing.apply(now);
                    return away.isEmpty()
                            ? faults(now).stream()
                                    .filter(fault -> !known.contains(fault))
                                    .toList()
                            : away;
                },
                _ -> List.of());
    }

    private List<String> missing(ClusterInfo cluster, List<NodeInfo> restarted) {
        return cluster.nodes().stream()
                .filter(node -> restarted.stream().anyMatch(each -> each.name().equals(node.name())))
                .filter(node -> doesNoWork(node, cluster) || !node.build().equals(build))
                .map(this::whyNotBack)
                .toList();
    }

    private String whyNotBack(NodeInfo node) {
        return node.build().isEmpty() || node.build().equals(build)
                ? node.name() + " is not up"
                : node.name() + " runs " + node.build() + ", and not " + build;
    }

    /** An unknown build alone is no sign of it: a cell's servers work on while the directory that reports their builds is away. */
    private static boolean doesNoWork(NodeInfo node, ClusterInfo cluster) {
        return node.health() == Health.DOWN
                || (node.health() == Health.UNKNOWN && node.build().isEmpty())
                || node.fit().standsAside()
                || (node.roles().equals(List.of(Role.DIRECTORY))
                        && CellCheck.find(cluster, node.cell()).health() == Health.DOWN);
    }

    /** Of the whole cluster. */
    private static List<String> faults(ClusterInfo cluster) {
        return concat(
                cluster.nodes().stream()
                        .filter(node -> node.cell().isEmpty() && node.drainByMs() == 0 && node.health() != Health.UP)
                        .map(node -> node.name() + " is not up")
                        .toList(),
                concat(CellCheck.sharedFaults(cluster), inCells(cluster, (_, check) -> check.ownFaults())));
    }

    private static Map<String, CellCheck.Baseline> baselines(Spell spell) {
        return working(spell.last())
                .filter(cell -> working(spell.first()).anyMatch(cell::equals))
                .collect(Collectors.toMap(
                        cell -> cell,
                        cell -> new CellCheck(spell.last(), cell).baselineSince(new CellCheck(spell.first(), cell))));
    }

    private static List<String> inCells(ClusterInfo cluster, BiFunction<String, CellCheck, List<String>> faults) {
        return working(cluster)
                .flatMap(cell -> faults.apply(cell, new CellCheck(cluster, cell)).stream()
                        .map(fault -> cell + ": " + fault))
                .toList();
    }

    private static Stream<String> working(ClusterInfo cluster) {
        return cluster.cells().stream().filter(cell -> cell.drainByMs() == 0).map(CellInfo::name);
    }

    private static List<String> concat(List<String> first, List<String> second) {
        List<String> all = new ArrayList<>(first);
        all.addAll(second);
        return all;
    }
}
