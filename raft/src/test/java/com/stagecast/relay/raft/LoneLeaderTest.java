package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.testing.RealTime;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
class LoneLeaderTest {
    /** It writes every 2 ms at most, so these outlast the half second in which Ratis would notice the pause. */
    private static final int WRITES_AFTER = 400;

    @Test
    void keepsTheLeadThroughAPauseOfItsProcess(@TempDir Path root) throws Exception {
        AtomicInteger written = new AtomicInteger();
        TortureProcess member = new TortureProcess(
                root.resolve("m0"),
                "only",
                true,
                "m0",
                List.of(TestGroup.newMember("m0")),
                (_, place) -> written.set(place));
        try {
            TestGroup.await("a write", () -> written.get() > 0);
            String term = member.ask("term?");

            member.pause();
            Thread.sleep(1500);
            int before = written.get();
            member.resume();
            TestGroup.await("more writes", () -> written.get() > before + WRITES_AFTER);

            assertThat(member.ask("term?")).as("its term").isEqualTo(term);
        } finally {
            member.kill();
        }
    }
}
