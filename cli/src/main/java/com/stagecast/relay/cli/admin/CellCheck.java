package com.stagecast.relay.cli.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.ClusterInfo.CellInfo;
import com.stagecast.relay.control.ops.ClusterInfo.Health;
import com.stagecast.relay.control.ops.ClusterInfo.NodeInfo;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.config.Spelling;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says what speaks against upgrading a cell, or against going on after its upgrade. Each fault is a sentence for the operator. */
final class CellCheck {
    /** An audience ebbs by itself, but not by a tenth while one cell is upgraded. */
    private static final double LEAST_SHARE_KEPT = 0.9;

    /** Phones on bad networks always report some trouble, so the share is compared with what it was. */
    private static final double MOST_RISE_IN_POOR_SHARE = 0.05;

    private final ClusterInfo cluster;
    private final CellInfo cell;
    private final List<NodeInfo> nodes;

    /**
     * How things stood before the upgrade.
     *
     * @param heardElsewhere whether another cell's canary heard a speaker
     * @param listeners of the whole cluster, since an upgrade may move them between cells
     * @param poorShare of the reports of this cell's listeners
     */
    record Baseline(
            String cell, CanaryState canary, boolean heardElsewhere, long seats, long listeners, double poorShare) {}

    CellCheck(ClusterInfo cluster, String name) {
        this.cluster = cluster;
        cell = find(cluster, name);
        nodes = cluster.nodes().stream()
                .filter(node -> node.cell().equals(name) && !isLeaving(node))
                .toList();
    }

    static CellInfo find(ClusterInfo cluster, String name) {
        return cluster.cells().stream()
                .filter(each -> each.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("there is no cell \"" + name + "\"; the cluster has "
                        + cluster.cells().stream().map(CellInfo::name).collect(Collectors.joining(", "))));
    }

    Baseline baselineSince(CellCheck earlier) {
        return new Baseline(
                cell.name(),
                cell.canary(),
                otherCells().anyMatch(other -> other.canary() == CanaryState.HEARING),
                cell.seats(),
                listeners(),
                poorShareSince(earlier));
    }

    List<String> faultsBefore() {
        List<String> faults = faults();
        cluster.nodes().stream()
                .filter(node -> node.roles().contains(Role.REGISTRY) && node.health() != Health.UP)
                .forEach(node -> faults.add("the registry's member " + node.name() + " is not up"));
        cluster.nodes().stream()
                .filter(node -> node.roles().contains(Role.RECORDER) && !nodes.contains(node))
                .filter(node -> node.health() != Health.UP && node.drainByMs() == 0)
                .forEach(node -> faults.add("the recorder " + node.name() + " is not up"));
        otherCells()
                .filter(other -> other.health() != Health.UP || other.canary() == CanaryState.DEAF)
                .forEach(other ->
                        faults.add(other.name() + " is in trouble already, and only one cell may be at a time"));
        nodesOfOtherCells()
                .filter(node -> node.roles().contains(Role.DIRECTORY))
                .filter(node -> node.health() != Health.UP || node.outOfGroup())
                .forEach(node -> faults.add("the directory of " + node.cell() + " lacks its member " + node.name()));
        faults.addAll(risks());
        return faults;
    }

    /** Whom this cell's upgrade would harm, however well the cluster is. */
    List<String> risks() {
        List<String> faults = new ArrayList<>(speakersAtRisk(nodes.stream()));
        long seats = cluster.cells().stream().mapToLong(CellInfo::seats).sum() - seatsAtRisk();
        if (seats < listeners()) {
            faults.add(
                    "if the upgrade went wrong, " + seats + " seats would be left for " + listeners() + " listeners");
        }
        return faults;
    }

    static List<String> speakersAtRisk(Stream<NodeInfo> toStop) {
        return toStop.filter(node -> node.unprotectedSpeakers() > 0)
                .map(node -> "a speaker is on air through " + node.name()
                        + " with no second way, and a restart would cut them off")
                .toList();
    }

    /** @param build the one that every node must run, or empty for any one */
    List<String> faultsAfter(Baseline before, String build) {
        List<String> faults = faults();
        Map<String, String> namesByBuild = nodes.stream()
                .filter(node -> !node.build().isEmpty())
                .collect(groupingBy(NodeInfo::build, LinkedHashMap::new, mapping(NodeInfo::name, joining(", "))));
        if (namesByBuild.size() > 1
                || (!build.isEmpty() && !namesByBuild.keySet().equals(Set.of(build)))) {
            faults.add("its nodes run "
                    + namesByBuild.entrySet().stream()
                            .map(each -> each.getKey() + " (" + each.getValue() + ")")
                            .collect(joining(" and "))
                    + (build.isEmpty() ? "" : ", and should all run " + build));
        }
        faults.addAll(losses(before));
        return faults;
    }

    /** What it had before, and lacks now. */
    List<String> losses(Baseline before) {
        List<String> faults = new ArrayList<>();
        boolean isShowOver = before.heardElsewhere()
                && otherCells().anyMatch(other -> other.canary() == CanaryState.QUIET)
                && otherCells().noneMatch(other -> other.canary() == CanaryState.HEARING);
        if (before.canary() == CanaryState.HEARING && cell.canary() == CanaryState.QUIET && !isShowOver) {
            faults.add("its canary heard a speaker before, and hears none now");
        }
        // Joined servers that do not come back are forgotten, and so are not missed as nodes.
        if (cell.seats() < Math.floor(LEAST_SHARE_KEPT * before.seats())) {
            faults.add("it had " + before.seats() + " seats, and has " + cell.seats());
        }
        if (listeners() < Math.floor(LEAST_SHARE_KEPT * before.listeners())) {
            faults.add("the cluster had " + before.listeners() + " listeners, and has " + listeners());
        }
        return faults;
    }

    /** The fault, if there is one, in what the cell's listeners have reported since an earlier look. */
    Optional<String> faultInReportsSince(CellCheck earlier, Baseline before) {
        double share = poorShareSince(earlier);
        return share <= before.poorShare() + MOST_RISE_IN_POOR_SHARE
                ? Optional.empty()
                : Optional.of("%.0f%% of its listeners' reports have a long gap or a heavy loss, against %.0f%% before"
                        .formatted(100 * share, 100 * before.poorShare()));
    }

    String summary() {
        return "its %d nodes are up, its canary is %s, and it has %d listeners"
                .formatted(nodes.size(), Spelling.of(cell.canary()), cell.listeners());
    }

    /** Those of this cell alone. */
    List<String> ownFaults() {
        List<String> faults = new ArrayList<>();
        if (cell.health() != Health.UP) {
            faults.add("its directory does not answer, or does not hear all of its servers");
        } else if (cell.drainByMs() != 0) {
            faults.add("it is drained");
        } else if (cell.canary() == CanaryState.IDLE) {
            faults.add("its canary has no room to try, so open one");
        } else if (cell.canary() == CanaryState.DEAF || cell.canary() == CanaryState.NONE) {
            faults.add("its canary " + (cell.canary() == CanaryState.DEAF ? "is deaf" : "does not report"));
        }
        for (NodeInfo node : nodes) {
            if (node.health() != Health.UP || node.drainByMs() == Joined.STARTING) {
                faults.add(node.name() + " is not up");
            } else if (node.drainByMs() != 0) {
                faults.add(node.name() + " is drained");
            } else if (node.roles().contains(Role.VOICE)
                    && cell.health() == Health.UP
                    && !node.vitals().fed()) {
                faults.add("no audio reaches " + node.name());
            }
        }
        nodes.stream()
                .filter(node -> node.outOfGroup() && !node.roles().contains(Role.REGISTRY))
                .forEach(node -> faults.add(outOfGroup(node)));
        nodes.stream()
                .filter(node -> !node.trouble().isEmpty() && !node.roles().contains(Role.RECORDER))
                .forEach(node -> faults.add(node.trouble()));
        return faults;
    }

    /** Those that touch every cell. */
    static List<String> sharedFaults(ClusterInfo cluster) {
        List<String> faults = new ArrayList<>();
        cluster.nodes().stream()
                .filter(node -> node.outOfGroup() && node.roles().contains(Role.REGISTRY))
                .forEach(node -> faults.add(outOfGroup(node)));
        // A restart leaves a recording to its other recorder, which may be in any cell.
        cluster.nodes().stream()
                .filter(node -> !node.trouble().isEmpty() && node.roles().contains(Role.RECORDER))
                .forEach(node -> faults.add(node.trouble()));
        cluster.slots().stream()
                .filter(slot -> cluster.nodes().stream()
                        .noneMatch(node -> node.name().equals(slot.broker()) && node.health() == Health.UP))
                .forEach(slot ->
                        faults.add("slot " + slot.id() + " has no broker that is up, so its rooms have one lane"));
        return faults;
    }

    private List<String> faults() {
        List<String> faults = ownFaults();
        faults.addAll(sharedFaults(cluster));
        // The brokers' restarts would silence such a cell.
        nodesOfOtherCells().forEach(node -> {
            if (node.roles().contains(Role.BRIDGE) && node.health() != Health.UP) {
                faults.add(node.name() + " is not up, so " + node.cell() + " has one lane");
            } else if (!node.trouble().isEmpty() && !node.roles().contains(Role.RECORDER)) {
                faults.add(node.trouble());
            }
        });
        return faults;
    }

    private static String outOfGroup(NodeInfo node) {
        return node.name() + " runs, but takes no part in its group. `stagecast records status` says why";
    }

    /** A cell that has no other beside it is upgraded a machine at a time. */
    private long seatsAtRisk() {
        return otherCells().findAny().isPresent()
                ? cell.seats()
                : nodes.stream()
                        .collect(Collectors.groupingBy(NodeInfo::machine, Collectors.summingLong(NodeInfo::seats)))
                        .values()
                        .stream()
                        .reduce(0L, Math::max);
    }

    private double poorShareSince(CellCheck earlier) {
        long reports = 0;
        long poor = 0;
        for (NodeInfo now : nodes) {
            for (NodeInfo then : earlier.nodes) {
                if (then.name().equals(now.name())
                        && then.vitals().reports() <= now.vitals().reports()) {
                    reports += now.vitals().reports() - then.vitals().reports();
                    poor += now.vitals().poorReports() - then.vitals().poorReports();
                }
            }
        }
        return Math.min(1, (double) poor / Math.max(1, reports));
    }

    private long listeners() {
        return cluster.cells().stream().mapToLong(CellInfo::listeners).sum();
    }

    private Stream<CellInfo> otherCells() {
        return cluster.cells().stream().filter(other -> !other.equals(cell) && other.drainByMs() == 0);
    }

    /** Those that are meant to be at work. */
    private Stream<NodeInfo> nodesOfOtherCells() {
        Set<String> names = otherCells().map(CellInfo::name).collect(Collectors.toSet());
        return cluster.nodes().stream().filter(node -> names.contains(node.cell()) && node.drainByMs() == 0);
    }

    /** A joined server that is on its way out is no fault. */
    private static boolean isLeaving(NodeInfo node) {
        return Joined.isName(node.name()) && node.drainByMs() > Joined.STARTING;
    }
}
