package com.stagecast.relay.system.stage;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fuzz.SeedRun;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class StageScenarioTest {
    @Test
    @Slow
    void aFewOfTheTenThousandStagesAreHeardThroughItsFaults() throws IOException {
        String toml = Files.readString(Path.of("../scenarios/ten-thousand-stages.toml"))
                .replace("10_000", "8")
                .replace("voice_servers_per_cell = 8", "voice_servers_per_cell = 2\nshards = 2")
                .replace("brokers_per_lane = 6", "brokers_per_lane = 1")
                .replace("bridges_per_lane = 2", "bridges_per_lane = 1");

        SeedRun run = SeedRun.run(Scenario.parse(toml));

        assertThat(run.violations()).isEmpty();
        assertThat(run.faults()).isEqualTo(2);
        assertThat(run.values().get(Key.DELIVERIES)).isGreaterThan(8 * 60 * 45);
    }
}
