package com.stagecast.relay.server.keys;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.net.Group;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells the nodes that are added to a replica group from those that it began with. A node with an empty disk cannot know which
 * it is, and only the second kind may found the group, unless its cluster says that there are no records.
 */
public final class Newcomers {
    private Newcomers() {}

    /** For a cluster that has been issued keys before, just before these nodes are issued theirs. */
    public static void mark(List<Node> nodes, Path keysFolder) throws IOException {
        List<Certificate> issued = issuedIn(keysFolder);
        for (Node node : nodes) {
            for (Role role : List.of(Role.REGISTRY, Role.DIRECTORY)) {
                Group group = Group.of(node, role);
                List<String> former = issued.stream()
                        .filter(each -> group.admits(each.roles(), each.cell()))
                        .map(Certificate::node)
                        .toList();
                boolean existed = role == Role.REGISTRY
                        || issued.stream().anyMatch(each -> each.cell().equals(node.cell()));
                if (node.has(role) && existed && !former.contains(node.name())) {
                    new NodeKeys(keysFolder.resolve(node.name())).markNewcomer(role);
                }
            }
        }
    }

    private static List<Certificate> issuedIn(Path keysFolder) throws IOException {
        List<Certificate> issued = new ArrayList<>();
        try (Stream<Path> folders = Files.list(Files.createDirectories(keysFolder))) {
            for (NodeKeys keys : folders.map(NodeKeys::new).toList()) {
                keys.issued()
                        .ifPresent(last -> issued.add(last.used().identity().certificate()));
            }
        }
        return issued;
    }
}
