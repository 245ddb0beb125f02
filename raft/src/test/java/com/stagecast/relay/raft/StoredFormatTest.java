package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.net.Group;
import com.stagecast.relay.raft.net.Member;
import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.raft.store.DataDirectory;
import com.stagecast.relay.raft.store.Internals;
import com.stagecast.relay.raft.store.Repair;
import com.stagecast.relay.raft.store.Reseed;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixture was written by format 1. It must never be written again: a new format gets a new one beside it. */
@RealTime
class StoredFormatTest {
    private static final Path FIXTURE = Path.of("src/test/resources/format-1");
    private static final List<String> LINES =
            IntStream.range(0, 60).mapToObj(i -> "line" + i).toList();

    @TempDir
    Path root;

    private Path disk;

    @BeforeEach
    void copyFixture() throws IOException {
        disk = root.resolve("m0");
        Disks.copy(FIXTURE.resolve("member"), disk);
    }

    @Test
    void startsFromADirectoryOfFormat1() {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            assertThat(group.leader().lines()).isEqualTo(LINES);
        }
    }

    @Test
    void restoresABackupOfFormat1() throws IOException {
        Disks.wipe(disk);
        Archive backup = Archive.read(Files.readAllBytes(FIXTURE.resolve("backup")));
        Reseed.restore(disk, TestMember.GROUP, backup);

        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            assertThat(group.leader().lines()).containsSequence(LINES).endsWith(Ledger.RECOVERED);
        }
    }

    @Test
    void refusesTheDataOfAnotherGroupOrALaterFormat() throws IOException {
        Group registry = new Group(Role.REGISTRY, "");
        Archive backup = Archive.read(Files.readAllBytes(FIXTURE.resolve("backup")));
        assertThatThrownBy(() -> DataDirectory.open(disk, registry)).hasMessageContaining("holds directory/east");
        assertThatThrownBy(() -> Reseed.restore(root.resolve("new"), registry, backup))
                .hasMessageContaining("not registry");

        Files.writeString(disk.resolve("format"), Internals.label(7, TestMember.GROUP.name()));
        assertThatThrownBy(() -> DataDirectory.open(disk, TestMember.GROUP)).hasMessageContaining("format 7");
    }

    @Test
    void takesNoOrderAboutABackupOrRecordsOfALevelThatItLacks() throws IOException {
        int later = Levels.OWN.highest() + 1;
        Archive old = Archive.read(Files.readAllBytes(FIXTURE.resolve("backup")));
        Archive raised = Archive.read(
                new Archive(old.group(), later, old.origin(), new byte[0], old.state(), List.of()).toBytes());
        assertThatThrownBy(() -> Reseed.restore(disk, TestMember.GROUP, raised))
                .hasMessageContaining("the backup is at level " + later);

        try (DataDirectory directory = DataDirectory.open(disk, TestMember.GROUP)) {
            directory.stamp(later);
        }
        assertThatThrownBy(() -> Reseed.restore(disk, TestMember.GROUP, old))
                .hasMessageContaining("move that folder away");
        assertThatThrownBy(() -> Reseed.recover(disk, TestMember.GROUP, true)).hasMessageContaining("newer build");
    }

    @Test
    void refusesABackupWithAnyByteWrongOrMissing() throws IOException {
        byte[] good = Files.readAllBytes(FIXTURE.resolve("backup"));
        for (int at = 0; at < good.length; at++) {
            byte[] flipped = good.clone();
            flipped[at] ^= 1;
            byte[] cut = Arrays.copyOf(good, at);

            assertThatThrownBy(() -> Archive.read(flipped)).isInstanceOf(IOException.class);
            assertThatThrownBy(() -> Archive.read(cut)).isInstanceOf(IOException.class);
        }
    }

    @Test
    void damageThatTheOtherFilesMakeUpForCostsNothing() throws IOException {
        long lastIndex = repair().last().getIndex();
        for (String name : List.of("log_22-28", "snapshot.1_36")) {
            Disks.copy(FIXTURE.resolve("member"), disk);
            Disks.corrupt(Disks.files(disk, name).getFirst(), 0.5);

            assertThat(repair().last().getIndex()).as(name).isEqualTo(lastIndex);
        }
    }

    @Test
    void repairLeavesAnUnbrokenHistoryAndOwnsUpToAllButALastEntry() throws IOException {
        long lastIndex = repair().last().getIndex();
        for (int seed = 0; seed < 200; seed++) {
            Disks.copy(FIXTURE.resolve("member"), disk);
            damageSomeFiles(new Random(seed));
            Repair.Contents repaired = repair();
            Repair.Contents again = repair();

            long end = repaired.last().getIndex();
            assertThat(repaired.entries())
                    .as("seed %d", seed)
                    .map(LogEntryProto::getIndex)
                    .isEqualTo(LongStream.rangeClosed(end - repaired.entries().size() + 1, end)
                            .boxed()
                            .toList());
            assertThat(end >= lastIndex - 1 || !repaired.findings().isEmpty())
                    .as("seed %d", seed)
                    .isTrue();
            assertThat(repaired.term())
                    .as("seed %d", seed)
                    .isGreaterThanOrEqualTo(repaired.last().getTerm());
            assertThat(again.last()).as("seed %d", seed).isEqualTo(repaired.last());
            assertThat(again.findings()).as("seed %d", seed).isEmpty();
        }
    }

    @Test
    void labelsADirectoryOfFormat1AnewSoThatAnOlderBuildRefusesIt() throws IOException {
        repair();

        assertThat(disk.resolve("format")).hasContent(Internals.label(6, TestMember.GROUP.name()));
    }

    @Test
    void neverReplacesWhatItHasSetAside() throws IOException {
        for (int round = 0; round < 2; round++) {
            Disks.copy(FIXTURE.resolve("member/ratis"), disk.resolve("ratis"));
            Disks.corrupt(Disks.files(disk.resolve("ratis"), "snapshot.1_36").getFirst(), 0.5);
            repair();
        }

        assertThat(Disks.files(disk.resolve("set-aside"), "snapshot.*")).hasSize(2);
    }

    /** The last write covers many sectors, of which a power cut saves some. The same hole in an earlier one is damage. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSectorThatWasNeverWrittenIsNoDamageUnlessItHadBeenSynced(boolean synced) throws IOException {
        try (TestGroup group = new TestGroup(root.resolve("cut"), 1).startAll()) {
            disk = group.disk("m0");
            List.of("first", "torn " + "x".repeat(4000), "after", "last").forEach(group::write);
        }
        Path file = Disks.files(disk, "log_inprogress.*").getFirst();
        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, 1024, 1536, (byte) 0);
        Files.write(file, bytes);
        if (!synced) {
            Internals.noteSyncAfter(disk, TestMember.GROUP, 1);
        }

        Repair.Contents contents = repair();

        assertThat(contents.last().getIndex()).isEqualTo(1);
        assertThat(contents.findings()).hasSize(synced ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"garbage", "zeros", "gone"})
    void aLogThatEndsBeforeWhatWasSyncedIsDamaged(String end) throws IOException {
        try (TestGroup group = new TestGroup(root.resolve("cut"), 1).startAll()) {
            disk = group.disk("m0");
            List.of("first", "second " + "x".repeat(2000), "third", "last").forEach(group::write);
        }
        Path file = Disks.files(disk, "log_inprogress.*").getFirst();
        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, 1024, bytes.length, (byte) (end.equals("zeros") ? 0 : 0x5a));
        Files.write(file, bytes);
        if (end.equals("gone")) {
            Files.delete(file);
        }

        assertThat(repair().findings()).hasSize(1);
        assertThat(Disks.files(disk, "damaged")).hasSize(1);
        assertThat(repair().findings()).isEmpty();
    }

    /** The image is what a power cut leaves just after the acknowledgement. */
    @Test
    void rotInTheLastAcknowledgedEntryIsDamage() throws IOException {
        try (TestGroup group = new TestGroup(root.resolve("cut"), 1).startAll()) {
            List.of("first", "last " + "x".repeat(2000)).forEach(group::write);
            disk = root.resolve("image");
            Disks.copy(group.disk("m0"), disk);
        }
        Path file = Disks.files(disk, "log_inprogress.*").getFirst();
        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, 1024, bytes.length, (byte) 0);
        Files.write(file, bytes);

        assertThat(repair().findings()).hasSize(1);
        assertThat(Disks.files(disk, "damaged")).hasSize(1);
    }

    /** Both if the power fails between the cut and the sync of the entry that follows it, and after that sync. */
    @Test
    void aLogThatALeaderHasCutBackIsWhole() throws Exception {
        try (TestGroup group = new TestGroup(root.resolve("cut"), 3).startAll()) {
            String leader = group.write("first").name;
            group.settledLines();
            String follower = group.othersThan(leader).getFirst();
            disk = root.resolve("image");
            group.othersThan(follower).forEach(group::stop);
            Standing at = group.status().getFirst();
            Member address = group.seeds.get(group.names().indexOf(follower));
            try (PlayedLeader one = new PlayedLeader(leader, address, at.term() + 10);
                    PlayedLeader next = new PlayedLeader(leader, address, at.term() + 20)) {
                one.append(at.last(), 50).join();
                one.append(TermIndex.valueOf(at.term() + 10, at.last().getIndex() + 50), 1)
                        .join();
                group.get(follower).onSync =
                        () -> assertThatNoException().isThrownBy(() -> Disks.copy(group.disk(follower), disk));
                next.append(at.last(), 1).join();
            }
            group.stopAll();

            Repair.Contents contents = repair();

            assertThat(contents.last().getIndex()).isEqualTo(at.last().getIndex());
            assertThat(contents.findings()).isEmpty();

            disk = group.disk(follower);
            Repair.Contents synced = repair();

            assertThat(synced.last().getIndex()).isEqualTo(at.last().getIndex() + 1);
            assertThat(synced.findings()).isEmpty();
        }
    }

    private void damageSomeFiles(Random random) throws IOException {
        for (Path file : Disks.files(disk, ".*")) {
            if (random.nextInt(5) == 0) {
                Disks.corrupt(file, random.nextDouble());
            }
        }
    }

    private Repair.Contents repair() throws IOException {
        try (DataDirectory directory = DataDirectory.open(disk, TestMember.GROUP)) {
            return Repair.run(directory);
        }
    }
}
