package com.stagecast.relay.drill.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.server.config.BadFileException;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioTest {
    private static final Path SHIPPED = Path.of("../scenarios");
    private static final String LEAST = """
            name = "least"
            scale = { run_s = 20, cells = 2, voice_servers_per_cell = 1, seats_per_server = 10 }
            [[rooms]]
            id = "match"
            listeners = 1000
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                    speeker = 2 | unknown key rooms[1].speeker
                    [link.a];burst_ms = 3;burst_packets = 2 | exclude each other
                    [link.a];rtt = 3 | unknown key link.a.rtt
                    [pass];gap = 3 | unknown key pass.gap
                    [pass];zero = ['gaps'] | pass.zero must be one of
                    [[faults]];at_s = 1;do = 'crash';role = 'voice';loss = 0.5 | unknown key faults[1].loss
                    [[faults]];at_s = 1;do = 'lossy';role = 'voice' | faults[1].loss is missing
                    [[faults]];at_s = 1;do = 'melt';role = 'voice' | faults[1].do must be one of crash, vanish
                    [[faults]];at_s = 30;do = 'crash';role = 'voice' | after the end of the run
                    [[faults]];at_s = 1;do = 'crash';role = 'broker';pick = 'carrying:x' | room groups [match]
                    [[events]];at_s = 1;do = 'rejoin';cell = 3 | events[1].cell must be a number from 1 to 2
                    region = 'mars' | rooms[1].region must be one of the regions that have a cell: region1
                    talk = 'loud' | there is no [talk.loud]
                    count = '3' | rooms[1].count must be a whole number
                    zipf = nan | rooms[1].zipf must be a number
                    stay_s = [9, 2] | rooms[1].stay_s must be a number from 9
                    curve = [[5, 1], [2, 1]] | rooms[1].curve (a second)
                    turn_s = 5 | needs speakers
                    count = = 3 | not TOML at line 6
                    """)
    void namesWhatIsWrong(String lines, String message) {
        assertThatThrownBy(() -> Scenario.parse(LEAST + lines.replace(';', '\n')))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining(message);
    }

    @Test
    void refusesAMixOfClientsThatIsUnknownOrDoesNotAddUp() {
        assertThatThrownBy(() -> Scenario.parse("listener_clients = { flash = 1 }\n" + LEAST))
                .hasMessageContaining("must be one of sdk, whep, websocket");
        assertThatThrownBy(() -> Scenario.parse("listener_clients = { sdk = 0.5, whep = 0.2 }\n" + LEAST))
                .hasMessageContaining("listener_clients has shares that add up to 0.7");
    }

    @Test
    void readsEveryShippedScenarioAlsoAsWindowsSavesIt() throws IOException {
        for (Path file : shipped()) {
            Scenario scenario = Scenario.read(file);
            assertThat(file).hasFileName(scenario.name() + ".toml");
            assertThat(Scenario.parse("\uFEFF" + scenario.source().replace("\n", "\r\n")))
                    .usingRecursiveComparison()
                    .ignoringFields("source")
                    .isEqualTo(scenario);
        }
    }

    @Test
    @Slow
    void aMangledScenarioIsReadOrRefusedByName() throws IOException {
        List<String> values =
                List.of("-1", "0", "1e300", "inf", "'x'", "true", "[]", "[[]]", "{}", "[1, 'x']", "1979-05-27");
        SplittableRandom random = new SplittableRandom(1);
        int refused = 0;
        for (Path file : shipped()) {
            for (int round = 0; round < 200; round++) {
                List<String> lines = Files.readAllLines(file);
                int at = random.nextInt(lines.size());
                String line = lines.get(at);
                String value = values.get(random.nextInt(values.size()));
                lines.set(
                        at,
                        line.substring(
                                        0,
                                        random.nextBoolean()
                                                ? line.lastIndexOf('=') + 1
                                                : random.nextInt(line.length() + 1))
                                + value);
                try {
                    assertThat(Scenario.parse(String.join("\n", lines)).rooms()).isNotEmpty();
                } catch (BadFileException e) {
                    refused++;
                }
            }
        }
        assertThat(refused).isGreaterThan(1000);
    }

    @Test
    void splitsAGroupByZipfWithoutLosingAListener() {
        int[] sizes = Scenario.parse(LEAST + "count = 300\nzipf = 1")
                .rooms()
                .getFirst()
                .sizes();
        assertThat(Arrays.stream(sizes).sum()).isEqualTo(1000);
        assertThat(sizes).startsWith(160, 80, 54);
    }

    @Test
    void aCurveSaysWhenEachListenerIsThere() {
        Curve curve = Scenario.parse(LEAST + "curve = [[0, 0], [4, 1], [8, 0], [8, 1]]")
                .rooms()
                .getFirst()
                .curve();
        assertThat(curve.above(0.25))
                .containsExactly(
                        new Curve.Span(1_000_000_000, 7_000_000_000L), new Curve.Span(8_000_000_000L, Long.MAX_VALUE));
    }

    @Test
    void aLogNormalHasTheMedianAndTheTailThatItWasGiven() {
        SplittableRandom random = new SplittableRandom(1);
        Draw draw = new Draw.LogNormal(80, 160, 200);
        double[] drawn = DoubleStream.generate(() -> draw.next(random))
                .limit(100_000)
                .sorted()
                .toArray();
        assertThat(drawn[50_000]).isBetween(79.0, 81.0);
        assertThat(drawn[99_000]).isBetween(156.0, 164.0);
        assertThat(drawn[99_999]).isEqualTo(200);
    }

    @Test
    void repeatsAreDrawnFromTheSeed() {
        Scenario scenario = Scenario.parse(
                LEAST + "[[faults]]\nat_s = 1\nrepeat = 5\nevery_s = [1, 3]\ndo = 'pause'\nrole = 'voice'");
        assertThat(scenario.faults()).hasSize(5).isEqualTo(scenario.withSeed(1).faults());
        assertThat(scenario.faults()).isNotEqualTo(scenario.withSeed(2).faults());
    }

    @Test
    void burstsCanBeCountedTheOtherWay() {
        Scenario timed = Scenario.parse("listener_links = { a = 1 }\nlink.a = { loss = 0.1, burst_ms = 80 }\n" + LEAST);
        Link counted =
                timed.withBursts(Bursts.PACKETS).listenerLinks().getFirst().link();

        assertThat(timed.listenerLinks().getFirst().link().bursts()).isEqualTo(Bursts.TIME);
        assertThat(counted.bursts()).isEqualTo(Bursts.PACKETS);
        assertThat(counted.burstPackets(new SplittableRandom(1))).isEqualTo(4);
    }

    @Test
    void machinesMustHoldEveryVoiceServerOfACell() {
        assertThatThrownBy(() -> Scenario.parse(LEAST.replace("cells = 2,", "cells = 2, machines = [1, 1],")))
                .hasMessageContainingAll("scale.machines", "1 in all");
    }

    private static List<Path> shipped() throws IOException {
        try (Stream<Path> files = Files.walk(SHIPPED)) {
            return files.filter(file -> file.toString().endsWith(".toml") && !file.startsWith(SHIPPED.resolve("hosts")))
                    .sorted()
                    .toList();
        }
    }
}
