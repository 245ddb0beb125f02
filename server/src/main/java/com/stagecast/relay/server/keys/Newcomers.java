package com.stagecast.relay.server.keys;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.net.Group;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Tells the nodes that are added to a replica group from those that it began with. A node with an empty disk cannot know which
 * it is, and only the second kind may found the group.
 */
public final class Newcomers {
    private Newcomers() {}

    /** For a cluster that has been issued keys before, just before these nodes are issued theirs. */
    public static void mark(List<Node> nodes, Path keysFolder) throws IOException {
        for (Node node : nodes) {
            noteReturn(new NodeKeys(keysFolder.resolve(node.name())));
        }
        Map<NodeKeys, Certificate> issued = issuedIn(keysFolder);
        for (Node node : nodes) {
            for (Role role : List.of(Role.REGISTRY, Role.DIRECTORY)) {
                Group group = Group.of(node, role);
                List<String> former = issued.values().stream()
                        .filter(each -> group.admits(each.roles(), each.cell()))
                        .map(Certificate::node)
                        .toList();
                boolean existed = role == Role.REGISTRY
                        || inCell(node.cell(), issued).stream().anyMatch(keys -> !Files.exists(keys.removedFile()));
                if (node.has(role) && existed && !former.contains(node.name())) {
                    new NodeKeys(keysFolder.resolve(node.name())).markNewcomer(role);
                }
            }
        }
    }

    /**
     * Once the registry has removed a cell, whose directory is then over, so that a later cell of its name may found one. That
     * its nodes have left the cluster file would not show it, since they may still be at work.
     */
    public static void noteRemoval(String cell, Path keysFolder) throws IOException {
        for (NodeKeys keys : inCell(cell, issuedIn(keysFolder))) {
            SafeFiles.writePublic(keys.removedFile(), "");
        }
    }

    /** For a node of a cell that the registry has no node of, however that came about. Such a cell has no directory. */
    public static void letFound(NodeKeys keys) throws IOException {
        keys.setNewcomerIn(keys.newcomerIn().stream().filter(role -> role != Role.DIRECTORY));
    }

    /** A node that is in use again may bring its old cell's records with it. */
    public static void noteReturn(NodeKeys keys) throws IOException {
        Files.deleteIfExists(keys.removedFile());
    }

    private static List<NodeKeys> inCell(String cell, Map<NodeKeys, Certificate> issued) {
        return issued.entrySet().stream()
                .filter(each -> each.getValue().cell().equals(cell))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static Map<NodeKeys, Certificate> issuedIn(Path keysFolder) throws IOException {
        Map<NodeKeys, Certificate> issued = new HashMap<>();
        try (Stream<Path> folders = Files.list(Files.createDirectories(keysFolder))) {
            for (NodeKeys keys : folders.map(NodeKeys::new).toList()) {
                keys.issued().ifPresent(certificate -> issued.put(keys, certificate));
            }
        }
        return issued;
    }
}
