package com.stagecast.relay.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.testing.RealTime;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
class FellowsTest {
    @TempDir
    Path root;

    @Test
    void aLeaderHearsTheFellowsThatItReachesAndPassesOverAnHeirWithoutAMajority() throws Exception {
        TestGroup.withOneLeader(root, 5, FellowsTest::handsOver);
    }

    /** Returns false if the group held an election of its own, as on a machine that stalls. Anyone may have won that. */
    private static boolean handsOver(TestGroup group) {
        TestMember leader = group.write("before");
        long term = termOf(group, leader);
        List<String> others = group.othersThan(leader.name);
        String lonely = others.get(0);
        String heir = others.get(1);
        String away = others.get(2);
        group.get(lonely).cutFrom = peer -> !peer.equals(leader.name);
        group.isolate(away);

        Map<String, String> reports = new ConcurrentHashMap<>();
        TestGroup.await("reports", () -> {
            leader.consult(fellows -> fellows.poll((name, report) -> reports.put(name, new String(report, UTF_8))));
            return reports.size() >= 3;
        });
        assertThat(reports).doesNotContainKey(away).containsEntry(heir, "from " + heir);

        for (int i = 0; i < 4; i++) {
            leader.consult(fellows -> fellows.handOver(List.of(away, lonely)));
            LockSupport.parkNanos(500_000_000);
        }
        assertThat(leader.counter("log_cut_off_handovers_total"))
                .as("hand-overs to one that cannot win")
                .isZero();

        TestGroup.await("a hand-over", () -> {
            leader.consult(fellows -> fellows.handOver(List.of(away, lonely, heir)));
            LockSupport.parkNanos(1_000_000_000);
            return !leader.leads();
        });
        TestMember next = group.write("after");
        if (leader.counter("log_cut_off_handovers_total") == 0 || termOf(group, next) != term + 1) {
            return false;
        }
        assertThat(next.name).isEqualTo(heir);
        assertThat(group.get(heir).lines()).containsSubsequence("before", "after");
        return true;
    }

    private static long termOf(TestGroup group, TestMember member) {
        return group.status().stream()
                .filter(it -> it.name().equals(member.name))
                .mapToLong(Standing::term)
                .max()
                .orElse(-1);
    }
}
