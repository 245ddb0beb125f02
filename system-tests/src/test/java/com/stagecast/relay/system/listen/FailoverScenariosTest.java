package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fuzz.RandomLosses;
import com.stagecast.relay.drill.fuzz.SeedRun;
import com.stagecast.relay.drill.scenario.Bursts;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The quick part of the failover's cases, with one seed each. {@code stagecast drill fuzz} runs them all with many. */
class FailoverScenariosTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "killed-1",
                "vanished-3",
                "paused-1",
                "deaf-3",
                "shared-machine-3",
                "second-server",
                "sold-out-loses-one",
                "standbys-piled-up",
                "far-address-change",
                "new-addresses",
                "long-stalls",
                "frozen-applications",
                "cpu-overload"
            })
    @Slow
    void aCaseMeetsItsLimits(String name) throws IOException {
        assertPasses(read(name));
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed-1", "paused-3", "deaf-3", "second-server", "new-addresses"})
    @Slow
    void aCaseMeetsItsLimitsOnServersWithThreeShards(String name) throws IOException {
        String toml = Files.readString(Path.of("../scenarios/failover", name + ".toml"));
        assertPasses(Scenario.parse(toml.replace("\nseats_per_server", "\nshards = 3\nseats_per_server")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"no-fault", "lossy-server"})
    @Slow
    void phonesMeetTheirLimitsUnderBothKindsOfBurst(String name) throws IOException {
        for (Bursts bursts : Bursts.values()) {
            assertPasses(read(name).withBursts(bursts));
        }
    }

    @Test
    @Slow
    void aPhoneHearsSoonAfterALongStall() throws IOException {
        assertPasses(read("long-stalls").withSeed(3));
    }

    /** Each of these schedules once broke a limit, for a cause of its own: see journal/decisions/spare.md. */
    @ParameterizedTest
    @ValueSource(
            ints = {
                3, 222, 399, 431, 947, 1444, 2049, 2721, 3011, 3145, 3290, 3476, 5029, 5481, 9563, 10013, 20173, 20446,
                21866, 21877, 25695, 31817
            })
    @Slow
    void aRandomScheduleMeetsItsLimits(int seed) {
        assertPasses(Scenario.parse(RandomLosses.toToml(seed)));
    }

    /** One phone moves to a server that restarts at once, and is then listed nowhere for 36 ms. */
    @Test
    @Slow
    void aListenerWhoMovesTwiceInASoldOutCellKeepsItsSeat() {
        assertPasses(Scenario.parse(RandomLosses.toToml(800_098)));
    }

    private static void assertPasses(Scenario scenario) {
        assertThat(SeedRun.run(scenario).violations()).as(scenario.name()).isEmpty();
    }

    private static Scenario read(String name) throws IOException {
        return Scenario.read(Path.of("../scenarios/failover", name + ".toml"));
    }
}
