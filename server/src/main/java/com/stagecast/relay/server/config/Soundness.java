package com.stagecast.relay.server.config;

import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.function.Predicate;

/** What must hold between the nodes of a cluster for it to carry audio at all. */
final class Soundness {
    private Soundness() {}

    static void check(List<Node> nodes) {
        for (int i = 0; i < nodes.size(); i++) {
            if (Joined.isName(nodes.get(i).name())) {
                throw new IllegalArgumentException(
                        "\"" + nodes.get(i).name() + "\" is the name of a joined server, which belongs in no file");
            }
            for (Node earlier : nodes.subList(0, i)) {
                checkApart(earlier, nodes.get(i));
            }
        }
        require(nodes, node -> node.has(Role.REGISTRY), "no node has the role registry");
        require(nodes, node -> node.has(Role.VOICE), "no node has the role voice");
        for (Lane lane : Lane.values()) {
            require(
                    nodes,
                    node -> node.has(Role.BROKER) && node.lane() == lane && !node.spare(),
                    "lane " + lane + " has no broker that is not a spare");
        }
        nodes.stream()
                .map(Node::cell)
                .filter(cell -> !cell.isEmpty())
                .distinct()
                .forEach(cell -> checkCell(nodes, cell));
    }

    private static void checkApart(Node one, Node other) {
        if (one.name().equals(other.name())) {
            throw new IllegalArgumentException("two nodes are named \"" + one.name() + "\"");
        }
        boolean sameIp = one.allAddresses().stream()
                        .anyMatch(each -> other.allAddresses()
                                .contains(each.withPort(other.address().port())))
                || one.peerAddress().withPort(0).equals(other.peerAddress().withPort(0));
        if (sameIp && Math.abs(one.address().port() - other.address().port()) < NodeConfig.PORTS) {
            throw new IllegalArgumentException("the ports of nodes \"" + one.name() + "\" and \"" + other.name()
                    + "\" overlap: each owns " + NodeConfig.PORTS + ", counting from the one in its address");
        }
    }

    private static void checkCell(List<Node> nodes, String cell) {
        List<Node> members =
                nodes.stream().filter(node -> node.cell().equals(cell)).toList();
        String lacks = "cell \"" + cell + "\" has no ";
        require(members, node -> node.has(Role.VOICE), lacks + "voice server");
        require(members, node -> node.has(Role.DIRECTORY), lacks + "directory");
        for (Lane lane : Lane.values()) {
            require(members, node -> node.has(Role.BRIDGE) && node.lane() == lane, lacks + "bridge in lane " + lane);
        }
    }

    private static void require(List<Node> nodes, Predicate<Node> some, String problem) {
        if (nodes.stream().noneMatch(some)) {
            throw new IllegalArgumentException(problem);
        }
    }
}
