package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.raft.store.Reseed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OperatorTest {
    private static final long WALL_MS = 1_800_000_000_000L;

    @TempDir
    Path root;

    @Test
    void replacesADeadMemberAndSurvivesADiskFromBeforeTheChange() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            group.write("first");
            group.stop("m0");
            Disks.copy(group.disk("m0"), group.disk("old"));
            group.startAll().writeUntilCompacted();
            group.stop("m2");
            group.seeds.set(2, TestGroup.newMember("new"));
            group.start("new");
            group.leader();
            try (GroupAdmin admin = group.admin()) {
                admin.setMembers();
            }
            group.awaitReady();
            group.write("second");
            group.stopAll();
            Disks.copy(group.disk("old"), group.disk("m0"));
            group.startAll().settledLines();
            group.stop("m1");

            assertThat(group.settledLines()).contains("first", "second").doesNotContain(Ledger.RECOVERED);
            assertThat(group.status()).allSatisfy(it -> assertThat(it.members()).hasSameElementsAs(group.seeds));
        }
    }

    @Test
    void namesTheMemberThatItWaitsForAndGoesOnWithoutItWhenTold() throws Exception {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            List<String> lines = group.settledLines();
            group.stop("m2");
            group.stop("m1");
            TestMember waiting = group.start("m1");
            TestGroup.await("the wait to show", () -> waiting.counter("log_waits_for:m2") == 1);
            assertThat(group.electsSoon()).isFalse();

            try (GroupAdmin admin = group.admin()) {
                assertThat(admin.stopWaiting()).containsExactly("m2");
            }

            assertThat(waiting.counter("log_waits_for:m2")).isZero();
            group.write("without");
            assertThat(group.startAll().settledLines())
                    .containsSequence(lines)
                    .contains("without")
                    .doesNotContain(Ledger.RECOVERED);
        }
    }

    @Test
    void doesNotStopWaitingForAMemberThatMayHoldWhatAWipedDiskLost() throws Exception {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            group.settledLines();
            group.stop("m2");
            group.stop("m1");
            Disks.wipe(group.disk("m1"));
            group.start("m1");
            TestGroup.await("both to answer", () -> group.status().size() == 2);

            try (GroupAdmin admin = group.admin()) {
                assertThatThrownBy(admin::stopWaiting).hasMessageContaining("stagecast records recover");
            }
        }
    }

    @Test
    void staysDownWithMostDisksGoneUntilItIsRecovered() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            List<String> lines = group.settledLines();
            group.stopAll();
            Disks.wipe(group.disk("m1"));
            Disks.wipe(group.disk("m2"));
            group.names().forEach(group::start);
            assertThat(group.electsSoon()).isFalse();
            assertThatThrownBy(() -> Reseed.recover(group.disk("m0"), TestMember.GROUP, WALL_MS))
                    .hasMessageContaining("in use");

            group.stop("m0");
            Reseed.recover(group.disk("m0"), TestMember.GROUP, WALL_MS);
            assertThat(group.startAll().settledLines()).containsSequence(lines).containsOnlyOnce(Ledger.RECOVERED);
        }
    }

    @Test
    void recoversOntoNewMembersWhenTheOldAreGoneForGood() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            group.writeUntilCompacted();
            List<String> lines = group.settledLines();
            group.stopAll();
            group.seeds.set(1, TestGroup.newMember("new1"));
            group.seeds.set(2, TestGroup.newMember("new2"));
            Reseed.recover(group.disk("m0"), TestMember.GROUP, WALL_MS);

            assertThat(group.startAll().settledLines()).containsSequence(lines).containsOnlyOnce(Ledger.RECOVERED);
        }
    }

    @Test
    void aBackupRestoredOnOneMemberReplacesTheStateOfAll() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll();
                GroupAdmin admin = group.admin()) {
            group.write("kept");
            Archive backup = admin.backup();
            group.write("regretted");
            group.stopAll();
            Reseed.restore(group.disk("m1"), TestMember.GROUP, backup, WALL_MS);

            List<String> lines = group.startAll().settledLines();
            assertThat(lines).containsSubsequence("kept", Ledger.RECOVERED).doesNotContain("regretted");
            group.stopAll();
            assertThat(group.startAll().settledLines()).containsSequence(lines);
            assertThat(group.names()).allMatch(name -> group.get(name).counter("log_damaged_files_total") == 0);
        }
    }
}
