package com.stagecast.relay.raft.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;

/** A replica group: the registry, or the directory of one cell. */
public record Group(Role role, String cell) {
    /** The group in which a node plays this role. */
    public static Group of(Node node, Role role) {
        return new Group(role, role == Role.REGISTRY ? "" : node.cell());
    }

    public String name() {
        return role == Role.REGISTRY ? "registry" : "directory/" + cell;
    }

    public RaftGroupId id() {
        return RaftGroupId.valueOf(UUID.nameUUIDFromBytes(name().getBytes(UTF_8)));
    }

    public boolean admits(List<Role> nodeRoles, String nodeCell) {
        return nodeRoles.contains(role) && (role == Role.REGISTRY || cell.equals(nodeCell));
    }

    public List<Member> membersAmong(List<Node> nodes) {
        return nodes.stream()
                .filter(node -> admits(node.roles(), node.cell()))
                .map(node -> Member.of(node, role))
                .toList();
    }
}
