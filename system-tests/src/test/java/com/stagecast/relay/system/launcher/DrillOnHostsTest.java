package com.stagecast.relay.system.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.system.launcher.Launcher.Command;
import com.stagecast.relay.testing.RealTime;
import com.stagecast.relay.testing.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/drills-on-hosts.md through the launcher, with two loopback addresses as the hosts. */
@RealTime
@Tag("alone")
class DrillOnHostsTest {
    /** Enough for all the nodes to start on two cores. */
    private static final int START_IN_S = 60;

    /** From a show's start until its machines have left. */
    private static final long SHOW_MS = 25_000;

    static final String SCENARIO = """
            name = "two-hosts"
            scale = { run_s = 10, cells = 1, voice_servers_per_cell = 2, seats_per_server = 100 }
            rooms = [{ id = "match", listeners = 20 }]
            faults = [{ at_s = 5, for_s = 2, do = "pause", role = "bridge" }]
            pass = { zero = ["out_of_order", "duplicates", "played_late"], gap_ms = 500 }
            """;

    private static final String HOSTS = """
            hosts = [{ name = "host{1..2}", address = "127.0.0.{1..2}", cores = 4, takes = ["core", "voice", "listeners"] }]
            """;

    private Path folder;

    @AutoClose
    private final Launcher launcher = new Launcher();

    @Test
    @Timeout(value = Window.TIMEOUT_MINUTES, unit = TimeUnit.MINUTES)
    void twoHostsPlayAPlanAndTheirMergedRecordsPass(@TempDir Path root) throws Exception {
        DrillOutcome outcome = Window.measure("a drill on two hosts", window -> {
            folder = Files.createTempDirectory(root, "try");
            return play(window);
        });

        outcome.assertPassed();
        assertThat(outcome.report().get("listeners_peak").asInt())
                .as(outcome.output())
                .isEqualTo(20);
        assertThat(outcome.report().get("deliveries").asInt())
                .as(outcome.output())
                .isGreaterThan(20 * 50 * 5);
    }

    private DrillOutcome play(Window window) throws Exception {
        Files.writeString(folder.resolve("scenario.toml"), SCENARIO);
        Files.writeString(folder.resolve("hosts.toml"), HOSTS + "first_port = " + FreePorts.forNodes(12));
        assertThat(launcher.start(folder, "drill plan scenario.toml hosts.toml plan")
                        .output())
                .contains("host1: ", "host2: ", "10 listeners");

        long start = Instant.now().getEpochSecond() + START_IN_S;
        for (Command host : List.of(startHost("host1", start), startHost("host2", start))) {
            assertThat(host.output()).contains("has started its nodes");
        }

        window.set(1000 * start, System.currentTimeMillis());
        Command merge = launcher.start(folder, "drill merge plan host1/out host2/out --report report.json");
        return DrillOutcome.of(merge, folder.resolve("report.json"), window);
    }

    @Test
    @Timeout(value = Window.TIMEOUT_MINUTES, unit = TimeUnit.MINUTES)
    void machinesMeetAndPlayAPlanWithNoStartTime(@TempDir Path root) throws Exception {
        DrillOutcome outcome = Window.measure("a drill on machines that meet", window -> {
            folder = Files.createTempDirectory(root, "try");
            return meet(window);
        });

        outcome.assertPassed();
        assertThat(outcome.output()).contains("on 2 of 3 machines", "PASSED: two-hosts");
        assertThat(outcome.report().get("listeners_peak").asInt()).isEqualTo(20);
        assertThat(outcome.report().get("where_the_time_goes").toString()).contains("  voice", "  registry");
    }

    private DrillOutcome meet(Window window) throws Exception {
        int port = FreePorts.forNodes(20);
        Files.writeString(folder.resolve("scenario.toml"), SCENARIO);
        Files.writeString(folder.resolve("hosts.toml"), """
                first_port = %d
                hosts = [
                  { name = "servers", cores = 1, takes = ["core", "voice"] },
                  { name = "crowd", cores = 1, takes = ["listeners"] },
                ]
                """.formatted(port));
        launcher.start(folder, "drill plan scenario.toml hosts.toml plan").output();

        List<Command> machines = new ArrayList<>();
        for (int i = 1; i <= 4; i++) {
            machines.add(launcher.start(
                    folder,
                    "drill meet 127.0.0.1 plan --machines 4 --out out --work work --port %d --address 127.0.0.%d"
                            .formatted(port, i)));
        }

        for (Command machine : machines.subList(1, machines.size())) {
            machine.output();
        }
        long endMs = System.currentTimeMillis();
        window.set(endMs - SHOW_MS, endMs);
        return DrillOutcome.of(machines.getFirst(), folder.resolve("out/1/report.json"), window);
    }

    /** A host gets only what the manual says that it needs. */
    private Command startHost(String name, long start) throws IOException {
        Path home = folder.resolve(name);
        Files.createDirectories(home.resolve("plan/hosts"));
        Files.copy(folder.resolve("plan/plan.json"), home.resolve("plan/plan.json"));
        Files.move(folder.resolve("plan/hosts/" + name), home.resolve("plan/hosts/" + name));
        return launcher.start(home, "drill host plan %s --start %d --out out --work work".formatted(name, start));
    }
}
