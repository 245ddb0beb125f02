package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fuzz.SeedRun;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Crowds of 15,000 that once waited for seconds at idle servers. {@code stagecast drill fuzz} runs them with many seeds. */
@Slow
class JoinScenariosTest {
    @ParameterizedTest
    @ValueSource(strings = {"hiccup-then-rejoin", "impatient", "nearly-full", "rest-while-idle", "slow-disk"})
    void theLastOfACrowdHearsWithinTwoSeconds(String name) throws IOException {
        assertThat(violationsOf(name)).isEmpty();
    }

    @Test
    void aSecondShowFillsTheSeatsOfTheFirstWithinTwoSeconds() throws IOException {
        assertThat(violationsOf("second-show")).as("the second show's waits").isEmpty();
    }

    private static List<?> violationsOf(String name) throws IOException {
        return SeedRun.run(Scenario.read(Path.of("../scenarios", "joins-" + name + ".toml")))
                .violations();
    }
}
