package com.stagecast.relay.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FellowsTest {
    @TempDir
    Path root;

    @Test
    void aLeaderHearsTheFellowsThatItReachesAndPassesOverAnHeirWithoutAMajority() {
        try (TestGroup group = new TestGroup(root, 5).startAll()) {
            TestMember leader = group.write("before");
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

            TestGroup.await("a hand-over", () -> {
                leader.consult(fellows -> fellows.handOver(List.of(away, lonely, heir)));
                LockSupport.parkNanos(1_000_000_000);
                return !leader.leads();
            });
            assertThat(group.write("after").name).isEqualTo(heir);
            assertThat(group.get(heir).lines()).containsSubsequence("before", "after");
        }
    }
}
