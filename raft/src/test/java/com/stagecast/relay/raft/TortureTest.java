package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.testing.RealTime;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * Runs each member as a process, writes up to 500 commands a second, injects seeded faults, and then looks for every
 * acknowledged write, at its place, on every member. It has each kind of fault once. For more:
 *
 * <pre>mvn -pl raft -am test -Dtest=TortureTest -Dtorture.members=5 -Dtorture.seed=3 -Dtorture.faults=60</pre>
 */
@Isolated
@RealTime
class TortureTest {
    @Test
    void losesNoAcknowledgedWrite(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
        int members = Integer.getInteger("torture.members", 3);
        long seed = Long.getLong("torture.seed", 1);
        boolean gated = !Boolean.getBoolean("torture.trusting");
        try (Torture torture = new Torture(root, members, gated, seed)) {
            Torture.Result result = torture.run(Integer.getInteger("torture.faults", Torture.Fault.values().length));
            System.out.println(members + " members, seed " + seed + ": " + result);

            assertThat(result.acknowledged()).isPositive();
            assertThat(result.lost()).isZero();
        }
    }
}
