package com.stagecast.relay.drill.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Scenario;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The quick part of {@code stagecast drill fuzz}. {@code stagecast drill random --seed N} prints a seed's scenario. */
class RandomSchedulesTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, 12);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyPromiseHoldsWithinItsAssumptions(long seed) {
        assertHeld(SeedRun.run(scenario(seed, false)));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingWrongIsPlayedOrLostWhenFaultsPileUp(long seed) {
        assertHeld(SeedRun.run(scenario(seed, true)));
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(SeedRun.run(scenario(99, true))).isEqualTo(SeedRun.run(scenario(99, true)));
    }

    @Test
    void everySeedIsAValidScenario() {
        for (long seed = 0; seed < 300; seed++) {
            assertThat(scenario(seed, seed % 2 == 0).faults()).hasSizeGreaterThanOrEqualTo(RandomScenario.USUAL_FAULTS);
        }
    }

    private static void assertHeld(SeedRun run) {
        assertThat(run.violations()).as("seed %d", run.seed()).isEmpty();
        assertThat(run.faults()).isPositive();
        assertThat(run.values().get(Key.DELIVERIES)).isGreaterThan(500);
    }

    private static Scenario scenario(long seed, boolean harsh) {
        return Scenario.parse(RandomScenario.usual(seed, harsh).toToml());
    }
}
