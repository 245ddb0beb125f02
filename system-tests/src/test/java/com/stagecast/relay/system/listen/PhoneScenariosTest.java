package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fuzz.SeedRun;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A few seeds of each. {@code stagecast drill fuzz} runs them with many. */
@Slow
class PhoneScenariosTest {
    @ParameterizedTest
    @ValueSource(ints = {11, 32, 37})
    void farPhonesPlayEveryFrame(int seed) throws IOException {
        assertPasses("far-phones", seed);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 37})
    void gapsOnBadLinksEndSoonAfterTheirOutages(int seed) throws IOException {
        assertPasses("bad-links", seed);
    }

    private static void assertPasses(String name, int seed) throws IOException {
        Scenario scenario = Scenario.read(Path.of("../scenarios", name + ".toml"));

        assertThat(SeedRun.run(scenario.withSeed(seed)).violations()).isEmpty();
    }
}
