package com.stagecast.relay.drill.fault;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The two sides of a cut network. A node on neither side reaches both. */
record Cut(List<Node> inside, Set<String> outside) {
    /** Parts the victims from everybody but each other and their own cells. */
    static Cut around(List<Node> victims, List<Node> nodes) {
        return new Cut(victims, outside(victims, cells(victims), nodes));
    }

    /** Parts the victims from the other cells only, so that a member of the registry keeps its fellows and the brokers. */
    static Cut fromCells(List<Node> victims, List<Node> nodes) {
        return around(
                victims, nodes.stream().filter(node -> !node.cell().isEmpty()).toList());
    }

    /** Parts the victims from the other nodes that have a role, and from nobody else. */
    static Cut from(Role role, List<Node> victims, List<Node> nodes) {
        return new Cut(
                victims,
                outside(
                        victims,
                        Set.of(),
                        nodes.stream().filter(node -> node.has(role)).toList()));
    }

    /** Each of the other cells goes with the victims, stays with the rest, or keeps both, with equal chances. */
    static Cut atRandom(List<Node> victims, List<Node> nodes, RandomGenerator random) {
        Set<String> along = new HashSet<>();
        Set<String> reachable = new HashSet<>(cells(victims));
        for (String cell : cells(nodes).stream().sorted().toList()) {
            int side = random.nextInt(3);
            if (side > 0 && !victims.isEmpty() && reachable.add(cell) && side == 2) {
                along.add(cell);
            }
        }
        List<Node> inside = nodes.stream()
                .filter(node -> victims.contains(node) || along.contains(node.cell()))
                .toList();
        return new Cut(inside, outside(inside, reachable, nodes));
    }

    private static Set<String> outside(List<Node> inside, Set<String> reachableCells, List<Node> nodes) {
        return nodes.stream()
                .filter(node -> !inside.contains(node) && !reachableCells.contains(node.cell()))
                .map(Node::name)
                .collect(Collectors.toSet());
    }

    private static Set<String> cells(List<Node> nodes) {
        return nodes.stream().map(Node::cell).filter(cell -> !cell.isEmpty()).collect(Collectors.toSet());
    }
}
