package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.raft.store.DataDirectory;
import com.stagecast.relay.raft.store.Repair;
import com.stagecast.relay.raft.store.Reseed;
import com.stagecast.relay.raft.store.Snapshots;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.function.CheckedSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member's heap is sized for its state. Whatever it does with the files of that state must add little. */
class LargeRecordsTest {
    private static final int HALF_BYTES = 16 << 20;
    private static final int ENTRY_BYTES = 64 << 10;

    @TempDir
    Path disk;

    @Test
    void noStepOfARestoreBringsThemOntoTheHeap() throws IOException {
        Archive backup = new Archive(
                TestMember.GROUP.name(),
                Archive.Origin.UNKNOWN,
                new byte[0],
                random(HALF_BYTES),
                Collections.nCopies(HALF_BYTES / ENTRY_BYTES, random(ENTRY_BYTES)));
        Reseed.restore(disk, TestMember.GROUP, backup);

        try (DataDirectory directory = DataDirectory.open(disk, TestMember.GROUP)) {
            var _ = Repair.run(directory); // as at any start
            Reseed files = new Reseed(directory);
            var _ = withLittleHeap("checking the order", files::order);
            Archive ordered = withLittleHeap("reading its backup", () -> files.backup(Arena.ofAuto()));
            var _ = withLittleHeap("drafting", () -> files.makeDraft(1, TermIndex.valueOf(1, 1000), ordered));
            files.setRecordsAside(1000);
            files.adoptDraft();
        }
        try (DataDirectory directory = DataDirectory.open(disk, TestMember.GROUP)) {
            var _ = withLittleHeap("checking the disk", () -> Repair.run(directory));
            Archive loaded = withLittleHeap(
                    "opening the snapshot, to load it",
                    () -> Snapshots.read(directory.snapshots().newestFirst().getFirst(), Arena.ofAuto()));
            ByteString sent = withLittleHeap("encoding it for another member", loaded::encode);

            assertThat(sent.equals(backup.encode())).as("it is the backup").isTrue();
        }
    }

    @Test
    void aSnapshotThatHasBeenReadNeedsItsFileNoMore() throws IOException {
        Archive written = new Archive(
                TestMember.GROUP.name(), Archive.Origin.UNKNOWN, new byte[0], random(ENTRY_BYTES), List.of());
        try (DataDirectory directory = DataDirectory.open(disk, TestMember.GROUP);
                Arena arena = Arena.ofConfined()) {
            SingleFileSnapshotInfo snapshot = directory.snapshots().write(TermIndex.valueOf(1, 1), written);
            Snapshots.requireIntact(snapshot);
            Archive read = Snapshots.read(snapshot, arena);
            assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
                    .as("mappings that would keep a deleted file's space")
                    .noneMatch(line -> line.contains(disk.toString()));

            Disks.corrupt(snapshot.getFile().getPath(), 0.5);

            assertThatIOException().isThrownBy(() -> Snapshots.requireIntact(snapshot));
            assertThat(read.state().equals(written.state()))
                    .as("what was read is whole")
                    .isTrue();
        }
    }

    private static <T> T withLittleHeap(String step, CheckedSupplier<T, IOException> work) throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        T result = work.get();
        assertThat(threads.getCurrentThreadAllocatedBytes() - before)
                .as("the bytes allocated in " + step)
                .isLessThan(HALF_BYTES / 2);
        return result;
    }

    private static ByteString random(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }
}
