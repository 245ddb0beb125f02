package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.testing.RealTime;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
class LockedElectionsTest {
    private static final long TERM = 1000;

    @Test
    void anElectionRaisesNoTermWhileAnotherThreadHoldsTheServersLock(@TempDir Path root) throws Exception {
        try (TestGroup group = new TestGroup(root, 3).startAll();
                PlayedLeader leader = new PlayedLeader("m1", group.seeds.getFirst(), TERM)) {
            RaftServer.Division server = beginAnEndlessElection(group, leader);

            long term;
            synchronized (server) {
                term = server.getInfo().getCurrentTerm();
                Thread.sleep(4 * RatisSettings.ELECTION_MIN_MS);
                assertThat(server.getInfo().getCurrentTerm()).isEqualTo(term);
            }

            TestGroup.await("the next round", () -> server.getInfo().getCurrentTerm() > term);
        }
    }

    /** Ratis leaves it a candidate for ever, with no election. */
    @Test
    void aCandidateThatCouldNotWriteItsVoteTriesAgain(@TempDir Path root) throws Exception {
        try (TestGroup group = new TestGroup(root, 3).startAll();
                PlayedLeader leader = new PlayedLeader("m1", group.seeds.getFirst(), TERM)) {
            beginAnEndlessElection(group, leader);
            TestMember candidate = group.get("m0");
            File inTheWay = Disks.files(group.disk("m0"), "raft-meta")
                    .getFirst()
                    .resolveSibling("raft-meta.tmp")
                    .toFile();

            TestGroup.await("its next vote to be unwritable", inTheWay::mkdir);
            TestGroup.await("it to give up that election", () -> candidate.counter("log_faults_total") > 0);
            Files.deleteIfExists(inTheWay.toPath());
            candidate.cutFrom = _ -> false;

            assertThat(group.startAll().leader())
                    .as("the one with the longest log")
                    .isSameAs(candidate);
        }
    }

    private static RaftServer.Division beginAnEndlessElection(TestGroup group, PlayedLeader leader)
            throws ReflectiveOperationException {
        group.othersThan("m0").forEach(group::stop);
        TestGroup.await("it to lead no longer", () -> group.status().stream().noneMatch(Standing::leads));
        RaftServer.Division server = group.get("m0").ratis();
        TermIndex last = group.status().getFirst().last();
        // No request for a vote is answered, so each round times out and the next raises the term.
        group.get("m0").cutFrom = peer -> {
            if (peer.equals("m2")) {
                LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            }
            return false;
        };
        TestGroup.await("a forced election", () -> {
            leader.append(last, 1).join();
            leader.handOver(TermIndex.valueOf(TERM, last.getIndex() + 1));
            return server.getInfo().getCurrentTerm() > TERM;
        });

        return server;
    }
}
