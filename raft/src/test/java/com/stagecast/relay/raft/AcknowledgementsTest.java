package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.testing.RealTime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@RealTime
class AcknowledgementsTest {
    private static final long TERM = 1000;

    private final Semaphore syncs = new Semaphore(0);
    private TestGroup group;

    @BeforeEach
    void start(@TempDir Path root) {
        group = new TestGroup(root, 3).startAll();
        group.settledLines();
    }

    @AfterEach
    void stop() {
        syncs.release(1000);
        group.close();
    }

    @Test
    void anEntryThatIsSentAgainIsAcknowledgedOnlyOnceItIsSynced() throws Exception {
        TermIndex last = leaveOneFollower();
        TermIndex next = TermIndex.valueOf(TERM, last.getIndex() + 1);
        try (PlayedLeader first = leader(TERM);
                PlayedLeader afterAReset = leader(TERM)) {
            var _ = first.append(last, 1);
            first.heartbeat(next);
            CompletableFuture<AppendEntriesReplyProto> again = afterAReset.append(last, 1);

            assertThat(afterAReset.heartbeat(next).getMatchIndex()).isLessThan(next.getIndex());
            assertIsHeld(again);
            syncs.release();
            assertThat(again.join().getMatchIndex()).isEqualTo(next.getIndex());
        }
    }

    @Test
    void anEntryThatReplacesASyncedOneIsAcknowledgedOnlyOnceItIsSyncedToo() throws Exception {
        TermIndex last = leaveOneFollower();
        TermIndex replacement = TermIndex.valueOf(TERM + 1, last.getIndex() + 1);
        try (PlayedLeader deposed = leader(TERM);
                PlayedLeader successor = leader(TERM + 1)) {
            syncs.release();
            deposed.append(last, 1).join();
            var _ = deposed.append(TermIndex.valueOf(TERM, last.getIndex() + 1), 1);
            TestGroup.await("the disk to be busy", syncs::hasQueuedThreads);
            CompletableFuture<AppendEntriesReplyProto> replacing = successor.append(last, 1);
            var _ = successor.append(replacement, 1);

            assertThat(successor.heartbeat(replacement).getMatchIndex()).isLessThan(replacement.getIndex());
            syncs.release();
            assertIsHeld(replacing);
            syncs.release();
            assertThat(replacing.join().getMatchIndex()).isEqualTo(replacement.getIndex());
        }
    }

    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aNewLeaderTakesWritesThoughTheRepliesToItsFirstEntryWereLost(@TempDir Path root) throws Exception {
        TestGroup.withOneLeader(root, 3, AcknowledgementsTest::takesWritesAfterLostReplies);
    }

    /** A leader that resigns while both disks are held up has no successor. One that resigns later has one that hides the bug. */
    private static boolean takesWritesAfterLostReplies(TestGroup group) throws InterruptedException {
        group.settledLines();
        String old = group.leader().name;
        List<TestMember> others = group.othersThan(old).stream().map(group::get).toList();
        Semaphore disks = new Semaphore(0);
        TestMember leader;
        long term;
        try {
            others.forEach(member -> member.onSync = disks::acquireUninterruptibly);
            group.stop(old);
            TestGroup.await("a first entry", disks::hasQueuedThreads);
            leader = others.get(others.get(0).isElected() ? 0 : 1);
            term = leader.electedTerm();
            TestGroup.await("both to write it", () -> disks.getQueueLength() == 2 || !leader.stillLeads(term));
            AtomicBoolean reset = new AtomicBoolean();
            others.get(1 - others.indexOf(leader)).cutFrom = _ -> !reset.getAndSet(true);
            TestGroup.await("a reset", () -> reset.get() || !leader.stillLeads(term));
            Thread.sleep(50); // For the stream to break before the reply is due.
        } finally {
            disks.release(1000);
        }

        group.write("afterwards");
        boolean undisturbed = leader.stillLeads(term);
        assertThat(group.settledLines()).contains("afterwards");
        return undisturbed;
    }

    @Test
    void anEntryIsNotAcknowledgedIfTheTermEndsWhileItIsBeingSynced() throws Exception {
        TermIndex last = leaveOneFollower();
        TermIndex next = TermIndex.valueOf(TERM, last.getIndex() + 1);
        try (PlayedLeader deposed = leader(TERM)) {
            CompletableFuture<AppendEntriesReplyProto> reply = deposed.append(last, 1);
            deposed.heartbeat(next);

            deposed.handOver(next);
            syncs.release();

            assertThat(reply.join().getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.NOT_LEADER);
            assertThat(reply.join().getTerm()).isGreaterThan(TERM);
            assertThat(reply.join().getMatchIndex()).isNegative();
        }
    }

    @Test
    void aForcedElectionWaitsForAnAppendThatIsBeingTakenIn() throws Exception {
        TermIndex last = leaveOneFollower();
        long term = 2644; // No other test has it, and the hook below is shared by all.
        TermIndex next = TermIndex.valueOf(term, last.getIndex() + 1);
        Semaphore intake = new Semaphore(0);
        String hook = "RaftServerImpl.appendEntries";
        CodeInjectionForTesting.put(hook, (_, _, arguments) -> {
            if (next.equals(arguments[0])) {
                intake.acquireUninterruptibly();
            }
            return true;
        });
        try (PlayedLeader leader = leader(term)) {
            var _ = leader.append(last, 1);
            var _ = leader.append(next, 1);
            TestGroup.await("the second append to be taken in", intake::hasQueuedThreads);

            CompletableFuture<Void> election =
                    CompletableFuture.runAsync(() -> leader.handOver(next), Thread::startVirtualThread);

            assertIsHeld(election);
            intake.release();
            election.join();
            assertThat(group.status().getFirst().term()).isGreaterThan(term);
        } finally {
            CodeInjectionForTesting.remove(hook);
            intake.release();
        }
    }

    /** Stops all but the first member, whose syncs then wait for permits. Returns the end of its log. */
    private TermIndex leaveOneFollower() {
        group.othersThan("m0").forEach(group::stop);
        TestGroup.await("it to lead no longer", () -> group.status().stream().noneMatch(Standing::leads));
        group.get("m0").onSync = syncs::acquireUninterruptibly;
        return group.status().getFirst().last();
    }

    private PlayedLeader leader(long term) throws Exception {
        return new PlayedLeader("m1", group.seeds.getFirst(), term);
    }

    /** A slow machine can only make this pass wrongly. */
    private static void assertIsHeld(CompletableFuture<?> reply) {
        assertThat(reply).failsWithin(Duration.ofSeconds(1)).withThrowableThat().isInstanceOf(TimeoutException.class);
    }
}
