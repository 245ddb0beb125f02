package com.stagecast.relay.cli.records;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.cli.cluster.DirOption;
import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.GroupAdmin;
import com.stagecast.relay.raft.net.Group;
import com.stagecast.relay.raft.store.DataDirectory;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.install.InstallFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which replica group of which cluster. */
final class Target {
    @Mixin
    private final DirOption cluster = new DirOption();

    @Option(names = "--cell", description = "This cell's directory, and not the registry.")
    private String cell = "";

    interface Change {
        void make(Path records) throws IOException;
    }

    Group group() {
        return new Group(cell.isEmpty() ? Role.REGISTRY : Role.DIRECTORY, cell);
    }

    List<Node> nodes() throws IOException {
        List<Node> nodes = cluster.dir().read().seeds().stream()
                .filter(node -> group().admits(node.roles(), node.cell()))
                .toList();
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException("the cluster file has no member of " + group().name());
        }
        return nodes;
    }

    void requireRedundancy() throws IOException {
        cluster.dir().read().requireRedundancy();
    }

    GroupAdmin connect() throws IOException {
        return new GroupAdmin(new Keyring(keys()).identity(), group(), group().membersAmong(nodes()));
    }

    boolean isOwn(byte[] clusterKey) throws IOException {
        return keys().isOwn(clusterKey);
    }

    /** Changes the files of a member that is stopped, once no other is seen to be at work. */
    void change(String node, Change change) throws IOException {
        if (nodes().stream().noneMatch(member -> member.name().equals(node))) {
            throw new IllegalArgumentException(node + " is not a member of " + group().name());
        }
        ClusterDir dir = cluster.dir();
        Path identity = dir.keys(node).identityFile();
        if (!Files.exists(identity)) {
            throw new Failure(dir.path() + " lacks the keys of " + node + ": run this on that member's host");
        }
        if (isOnlyTheOperators(dir, node)) {
            throw new Failure("no node has run from " + dir.path()
                    + ", which has the operator's secrets: run this on the host of " + node
                    + ", with the folder that it starts from. If it does start from this one, create " + dir.data(node)
                    + " first");
        }
        try (GroupAdmin admin = connect()) {
            admin.requireStopped();
        }
        Path records = dir.records(node, group().role());
        try {
            try (DataDirectory directory = DataDirectory.open(records, group())) {
                directory.claimFor(keys()); // or the node would refuse the folder, with the order in it
            }
            change.make(records);
        } finally {
            if (Files.exists(records)) {
                handOver(Stream.of(dir.data(node).toRealPath()), identity);
                try (Stream<Path> files = Files.walk(records.toRealPath())) {
                    handOver(files, identity);
                }
            }
        }
    }

    /** The folder that hosts are installed from has every node's keys too, but no node would find an order there. */
    private static boolean isOnlyTheOperators(ClusterDir dir, String node) {
        return dir.secrets().exist()
                && Files.exists(InstallFiles.folder(dir))
                && !Files.exists(dir.data(node).getParent());
    }

    /** A node runs as the owner of its keys, and could not open what root has written for it. */
    private static void handOver(Stream<Path> files, Path identity) throws IOException {
        PosixFileAttributes wanted = Files.readAttributes(identity, PosixFileAttributes.class);
        for (Path file : files.toList()) {
            PosixFileAttributeView view =
                    Files.getFileAttributeView(file, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
            if (view.getOwner().getName().equals("root") && !view.getOwner().equals(wanted.owner())) {
                view.setGroup(wanted.group());
                view.setOwner(wanted.owner());
            }
        }
    }

    private KeySet keys() throws IOException {
        ClusterDir dir = cluster.dir();
        for (Node node : nodes()) {
            if (Files.exists(dir.keys(node.name()).identityFile())) {
                return dir.keys(node.name()).read(node);
            }
        }
        throw new Failure(dir.path() + " has the keys of no member of " + group().name());
    }
}
