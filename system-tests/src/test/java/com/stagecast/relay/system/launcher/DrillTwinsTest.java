package com.stagecast.relay.system.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fuzz.SeedRun;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Plays in virtual time, with the same limits, the scenarios that other tests play on real processes. */
@Slow
class DrillTwinsTest {
    @Test
    void theDemoPasses() throws IOException {
        assertPasses(Scenario.read(Path.of("../scenarios/demo.toml")));
    }

    @Test
    void theDrillOnTwoHostsPasses() {
        SeedRun run = assertPasses(Scenario.parse(DrillOnHostsTest.SCENARIO));

        assertThat(run.values().get(Key.LISTENERS_PEAK)).isEqualTo(20);
        assertThat(run.values().get(Key.DELIVERIES)).isGreaterThan(20 * 50 * 5);
    }

    private static SeedRun assertPasses(Scenario scenario) {
        SeedRun run = SeedRun.run(scenario);
        assertThat(run.violations()).isEmpty();
        assertThat(run.faults()).isEqualTo(scenario.faults().size());
        return run;
    }
}
