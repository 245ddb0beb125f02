package com.stagecast.relay.cli.admin;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.ClusterInfo.CellInfo;
import com.stagecast.relay.control.ops.ClusterInfo.NodeInfo;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The order in which a new build reaches a cluster's nodes: one cell, each lane's brokers, the registry, and the other cells. */
final class UpgradeOrder {
    private UpgradeOrder() {}

    /**
     * Nodes that are restarted one at a time, and then checked together.
     *
     * @param cell empty for nodes of no cell
     * @param joined the cell's joined servers, which are replaced and not restarted
     */
    record Stage(String name, String cell, List<NodeInfo> nodes, List<NodeInfo> joined) {
        Stream<NodeInfo> all() {
            return Stream.concat(nodes.stream(), joined.stream());
        }
    }

    /** Leaves out what already runs the build. */
    static List<Stage> of(ClusterInfo cluster, String build) {
        // A cell that has the build already is where it is being tried.
        List<String> cells = cluster.cells().stream()
                .map(CellInfo::name)
                .sorted(Comparator.comparing(cell -> cluster.nodes().stream()
                        .noneMatch(
                                node -> node.cell().equals(cell) && node.build().equals(build))))
                .toList();
        List<NodeInfo> left = new ArrayList<>(cluster.nodes().stream()
                .filter(node -> needs(node, build))
                .sorted(Comparator.comparing((NodeInfo node) -> !node.spare())
                        .thenComparing(node -> node.name().equals(cluster.leader())))
                .toList());
        List<Stage> ofCells = cells.stream()
                .map(cell -> take(left, cell, cell, node -> node.cell().equals(cell)))
                .toList();
        List<Stage> stages = new ArrayList<>(ofCells.stream().limit(1).toList());
        for (Lane lane : Lane.values()) {
            stages.add(take(
                    left,
                    "the brokers of lane " + lane,
                    "",
                    node -> node.roles().contains(Role.BROKER) && node.lane() == lane));
        }
        stages.add(take(left, "the registry", "", node -> node.roles().contains(Role.REGISTRY)));
        stages.add(take(left, "the nodes of no cell", "", _ -> true));
        stages.addAll(ofCells.stream().skip(1).toList());
        stages.removeIf(stage -> stage.nodes().isEmpty() && stage.joined().isEmpty());
        return stages;
    }

    /** Throws a {@link Failure} unless a build of these levels can run in every stage. The way back leaves out raised cells, if that leaves any stage. */
    static List<Stage> thatFit(List<Stage> stages, ClusterInfo cluster, Levels levels, boolean back) {
        int level = cluster.upgrade().level();
        Function<Stage, String> trouble = stage -> levels.trouble(
                level,
                stage.cell().isEmpty()
                        ? level
                        : CellCheck.find(cluster, stage.cell()).level());
        List<Stage> fitting =
                stages.stream().filter(stage -> trouble.apply(stage).isEmpty()).toList();
        for (Stage stage : stages) {
            if (!fitting.contains(stage) && (!back || fitting.isEmpty())) {
                throw new Failure("nothing was restarted. With this build, a node of " + stage.name() + " "
                        + trouble.apply(stage));
            }
        }
        return fitting;
    }

    /** A drained node that has exited is meant to stay away, and so is a joined server that is leaving. */
    static boolean needs(NodeInfo node, String build) {
        return !node.build().equals(build)
                && !(node.drainByMs() > Joined.STARTING && (node.build().isEmpty() || Joined.isName(node.name())));
    }

    private static Stage take(List<NodeInfo> left, String name, String cell, Predicate<NodeInfo> belongs) {
        List<NodeInfo> own = left.stream().filter(belongs).toList();
        left.removeAll(own);
        return new Stage(
                name,
                cell,
                own.stream().filter(node -> !Joined.isName(node.name())).toList(),
                own.stream().filter(node -> Joined.isName(node.name())).toList());
    }
}
