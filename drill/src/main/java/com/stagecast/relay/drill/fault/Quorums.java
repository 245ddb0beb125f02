package com.stagecast.relay.drill.fault;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.Set;

/** Works out whether replica groups keep their majorities. */
final class Quorums {
    private Quorums() {}

    /** Whether every group that the victims belong to would still have a majority that is well. */
    static boolean survive(List<Node> nodes, Set<String> ailing, List<Node> victims) {
        for (Node victim : victims) {
            for (Role role : List.of(Role.REGISTRY, Role.DIRECTORY)) {
                if (victim.has(role) && !survives(members(nodes, role, victim.cell()), ailing, victims)) {
                    return false;
                }
            }
        }
        return true;
    }

    private static List<Node> members(List<Node> nodes, Role role, String cell) {
        return nodes.stream()
                .filter(node ->
                        node.has(role) && (role == Role.REGISTRY || node.cell().equals(cell)))
                .toList();
    }

    private static boolean survives(List<Node> members, Set<String> ailing, List<Node> victims) {
        long well = members.stream()
                .filter(member -> !ailing.contains(member.name()) && !victims.contains(member))
                .count();
        return 2 * well > members.size();
    }
}
