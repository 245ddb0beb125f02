package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.testing.RealTime;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
class StopWaitingTest {
    /** The old member is out of the cluster file, so it cannot start again. */
    @Test
    void aReplacementThatAPowerCutInterruptedGoesOnWithoutTheOldMember(@TempDir Path root) throws Exception {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            group.write("first");
            group.settledLines();
            group.stopAll();
            group.seeds.set(0, TestGroup.newMember(TestMember.NEWCOMER));
            group.names().forEach(group::start);
            TestGroup.await("all to answer", () -> group.status().size() == 3);

            try (GroupAdmin admin = group.admin()) {
                assertThat(admin.stopWaiting()).containsExactly("m0");
            }
            group.setMembers();

            assertThat(group.settledLines()).contains("first");
        }
    }
}
