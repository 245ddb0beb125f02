package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.RealTime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A snapshot comes in pieces of 1 MiB, and a slow link leaves its taker without a word from the leader between them. */
@RealTime
class SlowLinkTest {
    private static final int LINE_BYTES = 512 << 10;

    @TempDir
    Path root;

    @Test
    void aNewcomerTakesItsSnapshotAtFiveMbits() throws Exception {
        TestGroup.withSteadyLeader(root, 3, group -> {
            fill(group, 2);
            group.stop("m2");
            group.seeds.set(2, TestGroup.newMember("new"));
            TestMember newcomer = group.start("new");
            newcomer.onSnapshot = () -> pass(Duration.ofMillis(1700));
            TestMember leader = group.leader();
            long term = leader.electedTerm();

            FutureTask<Void> command = new FutureTask<>(() -> {
                group.setMembers();
                return null;
            });
            Thread.startVirtualThread(command);
            TestGroup.await("the change to end", () -> command.isDone() || newcomer.counter("log_faults_total") > 0);

            if (!leader.stillLeads(term)) {
                command.cancel(true);
                return false;
            }
            assertThat(newcomer.counter("log_faults_total"))
                    .as("the times that the newcomer started over")
                    .isZero();
            command.get();
            group.awaitReady();
            assertThat(group.settledLines()).contains("first");
            return true;
        });
    }

    @Test
    @KnownIssue("it has caught up")
    void aMemberTakesALargeSnapshotAtTwoMbits() {
        try (TestGroup group = new TestGroup(root, 3).startAll()) {
            group.stop("m2");
            fill(group, 9);
            group.isolate("m2");
            TestMember member = group.start("m2");
            member.onSnapshot = () -> pass(Duration.ofMillis(4200));
            group.reconnect("m2");

            // Its ten pieces take 42 s.
            long endNs = System.nanoTime() + Duration.ofSeconds(60).toNanos();
            TestGroup.await("a transfer's end", () -> member.member.isReady() || System.nanoTime() > endNs);
            member.onSnapshot = () -> {};

            assertThat(member.member.isReady()).as("it has caught up").isTrue();
        }
    }

    private static void fill(TestGroup group, int mebibytes) {
        group.write("first");
        for (int i = 0; i < (mebibytes << 20) / LINE_BYTES; i++) {
            group.write("x".repeat(LINE_BYTES));
        }
        group.writeUntilCompacted(LINE_BYTES);
    }

    private static void pass(Duration time) {
        long endNs = System.nanoTime() + time.toNanos();
        while (System.nanoTime() < endNs && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(endNs - System.nanoTime());
        }
    }
}
