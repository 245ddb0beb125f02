package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
class BackupTest {
    @Test
    void aBackupWaitsForAnElection(@TempDir Path root) throws IOException {
        try (TestGroup group = new TestGroup(root, 3).startAll();
                GroupAdmin admin = group.admin()) {
            group.write("first");
            group.names().forEach(name -> group.get(name).cutFrom = group.names()::contains);
            TestGroup.await(
                    "the leader to resign", () -> admin.status().stream().noneMatch(Standing::leads));
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
                    .execute(() -> group.names().forEach(name -> group.get(name).cutFrom = _ -> false));

            assertThat(admin.backup().state().toStringUtf8()).contains("first");
        }
    }

    @Test
    void aGroupWithNoRecordsGivesNoBackup(@TempDir Path root) throws IOException {
        try (TestGroup group = new TestGroup(root, 1).startAll();
                GroupAdmin admin = group.admin()) {
            group.leader();
            assertThatThrownBy(admin::backup).hasMessageContaining("no records");

            group.write("first");
            assertThat(admin.backup().state().toStringUtf8()).isEqualTo("first");
        }
    }
}
