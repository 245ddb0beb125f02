package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.core.log.ReplicatedLog.Outcome;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.store.Agreement;
import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.raft.store.DataDirectory;
import com.stagecast.relay.raft.store.Internals;
import com.stagecast.relay.raft.store.Reseed;
import com.stagecast.relay.raft.store.Snapshots;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
class ComparisonsTest {
    @TempDir
    Path root;

    @Test
    void aMemberThatDiffersFromTheMajorityNeitherServesNorLeadsUntilItIsRefilled() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            String odd = group.write("first").name;
            group.settledLines();
            group.get(odd).corrupt("stray");
            moveTheLogOn(group);

            TestGroup.await(
                    "it to notice", () -> group.get(odd).member.trouble().contains("differ from the majority"));

            assertThat(group.write("second").name).isNotEqualTo(odd);
            assertThat(group.status())
                    .filteredOn(member -> member.disk() == Standing.Disk.DIFFERENT)
                    .extracting(Standing::name)
                    .containsExactly(odd);

            group.stopAll();
            TestMember again = group.start(odd);
            TestGroup.await("it to remember", again::isInDoubt);

            group.stop(odd);
            FileUtils.deleteFully(group.disk(odd));
            assertThat(group.startAll().settledLines())
                    .contains("first", "second")
                    .doesNotContain("stray");
            assertThat(group.get(odd).isInDoubt()).isFalse();
            // A sound member that heard only the odd one stays in dispute until the next comparison.
            TestGroup.await(
                    "every dispute to be settled",
                    () -> group.names().stream()
                            .noneMatch(name -> group.get(name).isInDoubt()));
        }
    }

    @Test
    void noneServesIfAllDifferUntilARecoveryMakesThemAlike() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            group.write("first");
            group.settledLines();
            group.names().forEach(name -> group.get(name).corrupt(name));
            moveTheLogOn(group);

            TestGroup.await(
                    "all to notice",
                    () -> group.names().stream()
                            .allMatch(name -> group.get(name).isInDoubt()));
            assertThat(group.findLeader()).isEmpty();

            group.stopAll();
            Reseed.recover(group.disk("m0"), TestMember.GROUP, false);
            assertThat(group.startAll().settledLines()).contains("first");
        }
    }

    @Test
    void aRecoveryKeepsTheRecordsOfAMemberThatDiffersOnlyIfToldTo() throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            group.writeUntilCompacted();
            group.settledLines();
            group.stopAll();
            try (DataDirectory directory = DataDirectory.open(group.disk("m0"), TestMember.GROUP)) {
                var newest = directory.snapshots().newestFirst().getFirst();
                Archive was = Snapshots.read(newest, Arena.ofAuto());
                directory
                        .snapshots()
                        .write(
                                newest.getTermIndex(),
                                new Archive(
                                        was.group(),
                                        was.origin(),
                                        was.configuration(),
                                        ByteString.copyFromUtf8("only-here"),
                                        was.entries()));
                directory.note(Agreement.OUTVOTED);
            }

            assertThatThrownBy(() -> Reseed.recover(group.disk("m0"), TestMember.GROUP, false))
                    .hasMessageContaining("differs from the majority");
            Reseed.recover(group.disk("m0"), TestMember.GROUP, true);

            assertThat(group.startAll().settledLines()).contains("only-here");
        }
    }

    /** Or it could never be founded, since comparing takes a leader. */
    @Test
    void anEmptyFolderOfAnEarlierReleaseIsInNoDoubt() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            DataDirectory.open(group.disk("m0"), TestMember.GROUP).close();
            Files.writeString(group.disk("m0").resolve("format"), Internals.label(3, TestMember.GROUP.name()));

            TestMember member = group.start("m0");
            TestGroup.await("it to answer", () -> !group.status().isEmpty());

            assertThat(member.isInDoubt()).isFalse();
        }
    }

    /** Members compare again only once their log has grown, and a comparison may have come just before the damage. */
    private static void moveTheLogOn(TestGroup group) {
        TestGroup.await(
                "another entry",
                () -> group.names().stream().anyMatch(name -> group.get(name).isInDoubt())
                        || group.findLeader()
                                .filter(leader -> leader.submit("more").join() instanceof Outcome.Applied)
                                .isPresent());
    }
}
