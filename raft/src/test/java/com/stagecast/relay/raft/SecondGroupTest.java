package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.raft.net.Member;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member comes back with the records of an earlier group of the same name, which had no other member. */
@RealTime
class SecondGroupTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aMemberOfARemovedDirectoryJoinsTheOneThatNewcomersHaveFounded(int newcomers) throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            Member old = retireTheOnlyMember(group);
            for (int i = 0; i < newcomers; i++) {
                group.seeds.add(TestGroup.newMember("new" + i));
            }
            List<TestMember> founders = group.names().stream().map(group::start).toList();
            TestGroup.await("the newcomers to found it", () -> {
                founders.forEach(TestMember::letFound);
                return group.findLeader().isPresent();
            });
            group.write("acknowledged");
            group.awaitReady();
            assertThat(group.leader().historyStart())
                    .as("where its history began")
                    .isPositive();

            group.seeds.add(old);
            TestMember returned = group.start(old.name());
            TestGroup.await(
                    "it to set its records aside",
                    () -> group.status().stream()
                            .anyMatch(it ->
                                    it.name().equals(old.name()) && it.last().getIndex() < 0));
            assertThat(returned.leads()).isFalse();
            group.setMembers();

            assertThat(group.settledLines()).contains("acknowledged").doesNotContain("removed");
            assertThat(founders).allMatch(it -> it.counter("log_orders_withdrawn_total") == 0);
        }
    }

    /** As an earlier release founded them, both histories are first ones, and neither can replace the other. */
    @Test
    void itDoesNotLeadBesideAGroupThatIsAtWorkWithoutIt() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            Member old = retireTheOnlyMember(group);
            group.seeds.add(TestGroup.newMember("successor"));
            group.startAll().write("acknowledged");

            group.seeds.add(old);
            TestMember returned = group.start(old.name());
            TestGroup.await(
                    "it to decide",
                    () -> returned.leads()
                            || group.status().stream().anyMatch(it -> it.news().contains("stagecast records")));
            assertThat(returned.leads()).as("a second leader").isFalse();

            assertThat(group.write("later").lines()).contains("acknowledged").doesNotContain("removed");
        }
    }

    /** With its old cluster file it knows nobody to ask. */
    @Test
    void setMembersDoesNotMergeTwoGroups() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            Member old = retireTheOnlyMember(group);
            group.seeds.add(TestGroup.newMember("successor"));
            group.startAll().write("acknowledged");
            group.seeds.add(old);
            group.start(old.name(), List.of(old));
            group.awaitReady();

            try (GroupAdmin admin = group.admin()) {
                assertThatThrownBy(admin::setMembers).hasMessageContaining("each lead a group");
            }
            TestGroup.await("the successor to lead on", group.get("successor")::leads);
        }
    }

    private static Member retireTheOnlyMember(TestGroup group) {
        group.startAll().write("removed");
        group.stopAll();
        return group.seeds.removeFirst();
    }
}
