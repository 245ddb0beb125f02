package com.stagecast.relay.drill.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.testing.RealTime;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanTest {
    private static final String FINAL = """
            name = "final"
            scale = { run_s = 100, cells = 6, voice_servers_per_cell = 40, seats_per_server = 8000 }
            rooms = [{ id = "match", listeners = 1200000 }]
            faults = [{ at_s = 50, for_s = 10, do = "vanish", role = "machine" }]
            """;
    private static final String APART = """
            hosts = [
              { name = "core{1..6}", cores = 8, takes = ["core"] },
              { name = "voice{1..60}", cores = 8, takes = ["voice"] },
              { name = "crowd{1..80}", cores = 8, takes = ["listeners"] },
              { name = "studio", cores = 2, takes = ["speakers"] },
            ]
            """;
    private static final String TOGETHER = """
            hosts = [
              { name = "core{1..2}", cores = 8, takes = ["core"] },
              { name = "both{1..120}", cores = 8, takes = ["voice", "listeners"] },
            ]
            """;

    @Test
    void spreadsAFinalEvenlyAndKeepsCellsAndLanesApart() {
        Plan plan = new Plan(Scenario.parse(FINAL), APART);
        Map<String, List<Node>> byHost = nodes(plan).stream().collect(Collectors.groupingBy(Node::machine));

        assertThat(plan.listeners())
                .hasSize(80)
                .allSatisfy((_, count) -> assertThat(count).isEqualTo(15_000));
        assertThat(byHost).hasSize(66).allSatisfy((host, nodes) -> {
            assertThat(nodes.stream().map(Node::cell).distinct()).hasSize(1);
            assertThat(nodes.stream().filter(node -> node.has(Role.VOICE))).hasSize(host.startsWith("voice") ? 4 : 0);
            assertThat(nodes.stream().filter(node -> node.has(Role.BRIDGE) || node.has(Role.BROKER)))
                    .hasSizeLessThan(2);
            assertThat(nodes.stream().map(node -> node.address().port()))
                    .doesNotHaveDuplicates()
                    .allMatch(port -> port > 14_000 && port < 14_100);
        });
    }

    @ParameterizedTest
    @CsvSource({"final,final,120", "push,final,120", "final-one-cell,one-cell,20", "hosts-rehearsal,rehearsal,2"})
    @Slow
    void theShippedHostsKeepListenersApartFromNodes(String scenario, String hosts, int crowds) throws IOException {
        Plan plan = shipped(scenario, hosts);

        assertThat(plan.listeners().values()).hasSize(crowds).allMatch(count -> count < 11_000);
        assertThat(plan.listeners().keySet())
                .allMatch(host -> plan.hosts().host(host).onlyPlaysClients());
        assertThat(nodes(plan))
                .noneMatch(node -> plan.hosts().host(node.machine()).onlyPlaysClients());
        assertThat(nodes(plan)).noneMatch(node -> plan.listeners().containsKey(node.machine()));
    }

    @ParameterizedTest
    @CsvSource({"1,80,1", "2,80,2", "4,80,4", "9,80,6", "2,5,6"})
    void aHostPlaysTheListenersOfItsGroupOfCells(int cellsPerHost, int crowds, int mostCells) {
        String hosts = "cells_per_host = " + cellsPerHost + "\n" + APART.replace("1..80", "1.." + crowds);
        Allotment allotment = new Plan(Scenario.parse(FINAL), hosts).allotment();
        Map<String, List<Long>> cellsByHost = LongStream.range(0, 24_000)
                .boxed()
                .collect(Collectors.groupingBy(
                        listener -> allotment.hostOf(listener).name(),
                        Collectors.mapping(listener -> listener % 6, Collectors.toList())));

        assertThat(cellsByHost.values())
                .hasSize(crowds)
                .allSatisfy(cells ->
                        assertThat(cells.size()).isBetween(24_000 / crowds * 9 / 10, 24_000 / crowds * 11 / 10));
        assertThat(cellsByHost.values().stream()
                        .mapToLong(cells -> cells.stream().distinct().count())
                        .max())
                .hasValue(mostCells);
    }

    private static Plan shipped(String scenario, String hosts) throws IOException {
        return new Plan(
                Scenario.read(Path.of("../scenarios", scenario + ".toml")),
                Files.readString(Path.of("../scenarios/hosts", hosts + ".toml")));
    }

    @Test
    void theShippedHostsGiveEachBrokerOfTenThousandStagesItsOwn() throws IOException {
        assertThat(nodes(shipped("ten-thousand-stages", "stages")).stream()
                        .filter(node -> node.has(Role.BROKER))
                        .map(Node::machine))
                .hasSize(14)
                .doesNotHaveDuplicates();
    }

    @Test
    void theShippedHostsCanPlayAWholeFinalsNight() throws IOException {
        Plan plan = shipped("finals-night-hosts", "night");

        assertThat(plan.listeners().values()).hasSize(92).allMatch(count -> count < 7500);
        assertThat(nodes(plan).stream().filter(node -> node.machine().startsWith("registry")))
                .hasSize(5)
                .allMatch(node -> node.roles().equals(List.of(Role.REGISTRY)))
                .extracting(Node::machine)
                .doesNotHaveDuplicates();
        assertThat(nodes(plan).stream().filter(node -> node.has(Role.BROKER)).map(Node::machine))
                .hasSize(40)
                .doesNotHaveDuplicates();
        assertThat(nodes(plan).stream()
                        .filter(node -> node.has(Role.BROKER))
                        .collect(Collectors.groupingBy(
                                node -> List.of(node.region(), node.lane(), node.spare()), Collectors.counting())))
                .as("each region has four brokers and a spare in each lane")
                .hasSize(16)
                .allSatisfy((kind, count) -> assertThat(count).isEqualTo(kind.contains(true) ? 1 : 4));
    }

    @Test
    void followsTheScenariosMachinesAndBundleOrSaysThatHostsAreLacking() {
        Scenario uneven = Scenario.parse(
                FINAL.replace("8000", "8000, machines = [20, 12, 1, 1, 1, 1, 1, 1, 1, 1], frames_per_datagram = 2"));
        Plan plan = new Plan(uneven, APART);

        assertThat(nodes(plan).stream()
                        .filter(node -> node.has(Role.VOICE) && node.cell().equals("cell-2"))
                        .collect(Collectors.groupingBy(Node::machine, Collectors.counting())))
                .hasSize(10)
                .containsEntry("voice11", 20L)
                .containsEntry("voice12", 12L)
                .containsEntry("voice20", 1L);
        assertThat(plan.framesPerDatagram()).isEqualTo(2);
        assertThat(new Plan(uneven, "frames_per_datagram = 3\n" + APART).framesPerDatagram())
                .isEqualTo(3);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> nodes(new Plan(uneven, APART.replace("60", "54"))))
                .withMessageContaining("need 10 hosts");
    }

    @Test
    void aCellThatRejoinsIsPlayedOnTheHostsOfAllOtherCells() {
        Allotment allotment = new Plan(Scenario.parse(FINAL), TOGETHER).allotment();

        assertThat(LongStream.range(0, 200_000)
                        .mapToObj(listener -> allotment.hostOf(6 * listener).name())
                        .collect(Collectors.groupingBy(name -> name, Collectors.counting())))
                .hasSize(100)
                .allSatisfy((_, count) -> assertThat(count).isBetween(1950L, 2050L));
    }

    @Test
    void listenersSitBesideTheirCellOnlyIfTheyAreToBeLocal() {
        for (boolean local : List.of(true, false)) {
            Plan plan = new Plan(Scenario.parse(FINAL), (local ? "local_share = 0.9\n" : "") + TOGETHER);
            Map<String, String> cellOfHost =
                    nodes(plan).stream().collect(Collectors.toMap(Node::machine, Node::cell, (cell, _) -> cell));
            for (long listener = 0; listener < 2000; listener++) {
                String cell = cellOfHost.get(plan.allotment().hostOf(listener).name());
                assertThat(("cell-" + (listener % 6 + 1)).equals(cell)).isEqualTo(local);
            }
        }
    }

    @Test
    @RealTime
    void eachHostGetsTheKeysOfItsOwnNodesPresentAndFutureAndNoRootSecret(@TempDir Path folder) throws IOException {
        Scenario small = Scenario.parse("""
                name = "small"
                scale = { run_s = 20, cells = 1, voice_servers_per_cell = 2, seats_per_server = 10 }
                rooms = [{ id = "match", listeners = 10 }]
                events = [{ at_s = 5, do = "rejoin", cell = 1, replace_servers = 0.5 }]
                """);
        new Plan(small, TOGETHER.replace("120", "2")).write(folder);

        assertThat(Plan.read(folder).scenario().name()).isEqualTo("small");
        assertThat(folder.resolve("hosts/both1/keys").toFile().list())
                .contains("cell-1-voice-1", "cell-1-voice-3")
                .doesNotContain("cell-1-voice-2", "registry-1");
        try (Stream<Path> files = Files.walk(folder)) {
            assertThat(files.map(file -> file.getFileName().toString())).doesNotContain("cluster.key", "authority.key");
        }
    }

    @Test
    void namesWhatIsWrongWithAHostList() {
        Map.of(
                        APART.replace("cores = 2", "cores = 2, size = 1"),
                        "unknown key hosts[\"studio\"].size",
                        APART.replace("[\"core\"]", "[\"cor\"]"),
                        "must be one of core",
                        APART.replace("[\"core\"]", "[]"),
                        "no host takes \"core\"",
                        APART.replace("studio", "core1"),
                        "core1 twice",
                        APART.replace("studio", "../studio"),
                        "must be letters",
                        APART + "outside = [{ fault = 1, host = \"crowd1\" }]",
                        "cannot take listeners",
                        APART + "outside = [{ fault = 2, host = \"voice1\" }]",
                        "fault 2")
                .forEach((list, cause) -> assertThatIllegalArgumentException()
                        .isThrownBy(() -> new Plan(Scenario.parse(FINAL), list))
                        .withMessageContaining(cause));
    }

    @Test
    void aMangledHostListIsReadOrRefusedByName() {
        SplittableRandom random = new SplittableRandom(1);
        int refused = 0;
        for (int i = 0; i < 2000; i++) {
            char[] text = APART.toCharArray();
            text[random.nextInt(text.length)] = APART.charAt(random.nextInt(text.length));
            try {
                HostList.parse(new String(text));
            } catch (IllegalArgumentException named) {
                refused++;
            }
        }
        assertThat(refused).isBetween(1000, 1999);
    }

    private static List<Node> nodes(Plan plan) {
        return plan.allNodes(_ -> Address.ipv4(0, 0));
    }
}
