package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
class BackupTest {
    @Test
    void aGroupWithNoRecordsGivesNoBackup(@TempDir Path root) throws IOException {
        try (TestGroup group = new TestGroup(root, 1).startAll();
                GroupAdmin admin = group.admin()) {
            group.leader();
            assertThatThrownBy(admin::backup).hasMessageContaining("no records");

            group.write("first");
            assertThat(admin.backup().state()).asString().isEqualTo("first");
        }
    }
}
