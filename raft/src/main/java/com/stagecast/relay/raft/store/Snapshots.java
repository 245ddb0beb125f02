package com.stagecast.relay.raft.store;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;

/** A folder of {@link Archive}s, each named for the last entry in it. Ratis swaps the folder when a leader sends one. */
public final class Snapshots {
    private final Path folder;

    Snapshots(Path folder) {
        this.folder = folder;
    }

    public List<SingleFileSnapshotInfo> newestFirst() throws IOException {
        return files().stream()
                .filter(file -> SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(file.getFileName().toString())
                        .matches())
                .map(file -> describe(file, SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile())))
                .sorted(Comparator.comparingLong(SingleFileSnapshotInfo::getIndex)
                        .reversed())
                .toList();
    }

    /** Its state and its entries last as long as the arena. */
    public static Archive read(SingleFileSnapshotInfo snapshot, Arena arena) throws IOException {
        return Archive.read(Slices.load(snapshot.getFile().getPath(), arena));
    }

    public static void requireIntact(SingleFileSnapshotInfo snapshot) throws IOException {
        Archive.requireIntact(snapshot.getFile().getPath());
    }

    public SingleFileSnapshotInfo write(TermIndex last, Archive archive) throws IOException {
        Durable.createDirectories(folder);
        Path file = folder.resolve(SimpleStateMachineStorage.getSnapshotFileName(last.getTerm(), last.getIndex()));
        Durable.write(file, archive.encode());
        return describe(file, last);
    }

    /** Deletes all but the newest two. The older may be on its way to a follower, and stands in if the newer rots. */
    public void prune() throws IOException {
        List<Path> kept = newestFirst().stream()
                .limit(2)
                .map(it -> it.getFile().getPath())
                .toList();
        for (Path file : files()) {
            if (!kept.contains(file)) {
                Files.deleteIfExists(file);
            }
        }
    }

    /** Ratis does not sync a snapshot that it has received. */
    public void sync() throws IOException {
        if (Files.notExists(folder)) {
            return; // It had no need of the snapshot, and has none of its own yet.
        }
        for (Path file : files()) {
            Durable.sync(file);
        }
        Durable.sync(folder);
        Durable.sync(folder.resolve(".."));
    }

    private List<Path> files() throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        }
    }

    private static SingleFileSnapshotInfo describe(Path file, TermIndex last) {
        return new SingleFileSnapshotInfo(new FileInfo(file, null), last);
    }
}
