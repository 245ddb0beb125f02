package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.testing.RealTime;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A running member takes a snapshot in place of its state. */
class LoadingTest {
    @TempDir
    Path root;

    @Test
    @RealTime
    void aMemberGivesUpItsOwnSnapshotForTheLeaders() {
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> loaded = new CompletableFuture<>();
        CompletableFuture<Boolean> wentOn = new CompletableFuture<>();
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            TestMember behind =
                    group.get(group.othersThan(group.write("first").name).getFirst());
            behind.ledger.beforeWriting = out -> {
                if (Thread.currentThread().getName().endsWith("compaction") && begun.complete(null)) {
                    loaded.join();
                    try {
                        out.write(new byte[1]);
                        wentOn.complete(true);
                    } finally {
                        wentOn.complete(false);
                    }
                }
            };
            try {
                writeUntil(group, begun::isDone);
                group.isolate(behind.name);
                TestMember leader = group.write("missed");
                long before = leader.counter("log_snapshots_total");
                writeUntil(group, () -> leader.counter("log_snapshots_total") > before + 3);
                group.reconnect(behind.name);
                TestGroup.await("it to catch up", () -> behind.lines().contains("missed"));
            } finally {
                loaded.complete(null);
            }

            assertThat(wentOn.join()).as("it went on copying its old state").isFalse();
            assertThat(group.settledLines()).contains("first", "missed");
            assertThat(behind.counter("log_faults_total")).isZero();
        }
    }

    @Test
    void aLoadThatFailsEndsTheThreadThatWouldAnswerFromTheState() {
        List<Runnable> posted = new ArrayList<>();
        RuntimeException unreadable = new IllegalStateException("planted");
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        Ledger ledger = new Ledger();
        ledger.amidRestoring = () -> {
            throw unreadable;
        };

        new Replica(new ThreadEnv(posted::add), ledger, failure).restore(TermIndex.valueOf(1, 1), Archive.empty("any"));

        assertThatThrownBy(posted.getFirst()::run).isInstanceOf(Error.class).hasCause(unreadable);
        assertThat(failure).isCompletedWithValue(unreadable);
    }

    private static void writeUntil(TestGroup group, BooleanSupplier done) {
        TestGroup.await("compaction", () -> {
            group.write("ballast " + "x".repeat(TestGroup.SEGMENT_BYTES / 2));
            return done.getAsBoolean();
        });
    }
}
