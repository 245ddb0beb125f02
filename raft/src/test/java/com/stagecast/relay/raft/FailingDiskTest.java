package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.store.Reseed;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
class FailingDiskTest {
    @TempDir
    Path root;

    @Test
    void aSnapshotThatIsNotNeededIsNoFaultOfAMemberThatHasNone() throws Exception {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            group.settledLines();
            group.othersThan("m0").forEach(group::stop);
            TestGroup.await(
                    "it to lead no longer", () -> group.status().stream().noneMatch(Standing::leads));

            try (PlayedLeader leader = new PlayedLeader("m1", group.seeds.getFirst(), 1000)) {
                assertThat(leader.offerSnapshot(group.status().getFirst().last()))
                        .isEqualTo(InstallSnapshotResult.ALREADY_INSTALLED);
            }
        }
    }

    @Test
    void comesBackFromAPowerCutThatTearsEveryLog() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            List<String> lines = group.settledLines();
            group.stopAll();
            for (String name : group.names()) {
                Disks.tear(group.disk(name));
            }

            assertThat(group.startAll().settledLines()).containsSequence(lines);
            assertThat(group.leader().counter("log_damaged_files_total")).isZero();
        }
    }

    @Test
    void aLeaderWithAStuckDiskHandsOver() {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            TestMember stuck = group.leader();
            stuck.syncTime = Duration.ofDays(1);

            assertThat(group.write("meanwhile")).isNotSameAs(stuck);
            stuck.syncTime = Duration.ZERO;
            assertThat(group.settledLines()).contains("meanwhile");
        }
    }

    @Test
    void saysWhoseDisksHangUntilTheyMoveAgain() throws Exception {
        TestGroup.withSteadyLeader(root, 3, group -> {
            TestMember leader = group.write("first");
            long term = leader.electedTerm();
            List<TestMember> stuck =
                    group.othersThan(leader.name).stream().map(group::get).toList();
            stuck.forEach(member -> member.syncTime = Duration.ofDays(1));
            var _ = leader.submit("held up");

            AtomicBoolean said = new AtomicBoolean();
            TestGroup.await("the leader to say so", () -> {
                said.set(leader.member.trouble().contains("commits nothing"));
                return said.get() || !leader.stillLeads(term);
            });
            if (!said.get()) {
                return false;
            }
            TestGroup.await(
                    "the others to say so",
                    () -> group.status().stream()
                                    .filter(member -> member.trouble().contains("disk that hangs"))
                                    .count()
                            == 2);

            stuck.forEach(member -> member.syncTime = Duration.ZERO);
            TestGroup.await(
                    "all to be well",
                    () -> group.status().stream()
                            .allMatch(member -> member.trouble().isEmpty()));
            return true;
        });
    }

    @Test
    void aLeaderWhoseDiskHangsInASnapshotHandsOver() {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            TestMember stuck = group.leader();
            stuck.onSnapshot = () -> stuck.syncTime = Duration.ofDays(1);
            while (stuck.syncTime.isZero()) {
                group.write("ballast " + "x".repeat(1000));
            }

            assertThat(group.write("meanwhile")).isNotSameAs(stuck);
        }
    }

    @Test
    void aFollowerThatCannotStoreASnapshotLeavesAndIsNotFloodedWithThem() {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            String name = group.othersThan(group.write("first").name).getFirst();
            TestMember full = group.get(name);
            group.isolate(name);
            TestMember leader = group.leader();
            TestGroup.await("compaction", () -> {
                group.write("ballast " + "x".repeat(TestGroup.SEGMENT_BYTES / 2));
                return leader.counter("log_snapshots_total") > 3;
            });
            List<Long> offeredNs = new CopyOnWriteArrayList<>();
            full.onSnapshot = () -> offeredNs.add(System.nanoTime());
            full.diskIsFull = true;
            group.reconnect(name);

            TestGroup.await("three snapshots", () -> offeredNs.size() >= 3);
            assertThat(Duration.ofNanos(offeredNs.get(2) - offeredNs.get(0))).isGreaterThan(Duration.ofSeconds(3));
            assertThat(full.counter("log_faults_total")).isPositive();
            full.diskIsFull = false;
            assertThat(group.settledLines()).contains("first");
        }
    }

    @Test
    void aMemberWithAFullDiskLeavesAndReturnsWithoutApplyingTwice() {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            TestMember full = group.write("first");
            full.diskIsFull = true;

            assertThat(group.write("meanwhile")).isNotSameAs(full);
            TestGroup.await("the fault", () -> full.counter("log_faults_total") > 0);
            full.diskIsFull = false;
            assertThat(group.settledLines()).contains("first", "meanwhile");
            assertThat(full.member.failure()).isNotDone();
        }
    }

    @Test
    void healsEachKindOfCorruptFile() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            String victim = group.othersThan(group.write("first").name).getFirst();
            for (String names : List.of("log_.*", "snapshot.*", "raft-meta.*|format", ".*")) {
                group.writeUntilCompacted();
                List<String> lines = group.settledLines();
                group.stop(victim);
                for (Path file : Disks.files(group.disk(victim), names)) {
                    Disks.corrupt(file, 0.5);
                }

                assertThat(group.startAll().settledLines()).as(names).containsSequence(lines);
                assertThat(Disks.files(group.disk(victim), "damaged")).isEmpty();
            }
            assertThat(group.disk(victim).resolve("set-aside")).isNotEmptyDirectory();
        }
    }

    @Test
    void aSoleMemberWithDamageWaitsForTheOperator() throws IOException {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            List.of("first", "lost " + "x".repeat(1000), "last").forEach(group::write);
            group.stopAll();
            Disks.corrupt(Disks.files(group.disk("m0"), "log_.*").getFirst(), 0.5);

            assertThat(group.start("m0").member.failure().join()).hasMessageContaining("records recover");
            group.stopAll();
            assertThatThrownBy(() -> Reseed.recover(group.disk("m0"), TestMember.GROUP, false))
                    .hasMessageContainingAll("is damaged", "--accept-loss");
            Reseed.recover(group.disk("m0"), TestMember.GROUP, true);
            assertThat(group.startAll().leader().lines()).containsExactly("first", Ledger.RECOVERED);
        }
    }
}
