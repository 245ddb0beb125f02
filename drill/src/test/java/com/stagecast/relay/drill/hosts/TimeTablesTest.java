package com.stagecast.relay.drill.hosts;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.access.AccessNetwork.Traffic;
import com.stagecast.relay.drill.hosts.HostMeter.Sample;
import com.stagecast.relay.drill.hosts.ThreadMeter.Use;
import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.play.Player;
import com.stagecast.relay.drill.record.Finding;
import com.stagecast.relay.drill.record.HostRecord;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.report.Reports;
import com.stagecast.relay.drill.rig.Span;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Merges a simulated show with planted measurements: the voice host has half of its cores stolen during the fault. */
class TimeTablesTest {
    private static final Scenario SCENARIO = Scenario.parse("""
            name = "tables"
            scale = { run_s = 10, cells = 1, voice_servers_per_cell = 2, seats_per_server = 10 }
            rooms = [{ id = "match", listeners = 6, curve = [[0, 0], [2, 1]] }]
            faults = [{ at_s = 6, for_s = 2, do = "crash", role = "voice", pick = "busiest" }]
            """);
    private static final Plan PLAN = new Plan(SCENARIO, """
            hosts = [
              { name = "crowd", cores = 2, takes = ["listeners", "core"] },
              { name = "box", cores = 4, takes = ["voice"] },
            ]
            """);

    @TempDir
    static Path folder;

    @BeforeAll
    static void writeRecords() throws IOException {
        HostRecord played = Player.play(SCENARIO, new SimRig(SCENARIO.scale(), 1));
        played.write(folder.resolve("crowd" + HostLog.RECORD_SUFFIX));
        new HostRecord(played.play(), new Tally(), List.of(), Map.of(), Map.of(), Finding.of(0), List.of(), List.of())
                .write(folder.resolve("box" + HostLog.RECORD_SUFFIX));
        List<Sample> samples =
                IntStream.rangeClosed(0, 10).mapToObj(TimeTablesTest::sample).toList();
        long stallNs = Player.leadNs(SCENARIO) + 6 * SECOND;
        new HostLog(
                        "box",
                        0,
                        PLAN.runId(0),
                        0,
                        List.of(),
                        List.of(new Span(stallNs, stallNs + 150 * MS)),
                        samples,
                        true)
                .write(folder);
        new HostLog("crowd", 0, PLAN.runId(0), 0, List.of(), List.of(), List.of(), true).write(folder);
    }

    @Test
    void givesEachPhaseItsCoresAndSaysWhyTheLastWasLast() throws IOException {
        Report report = new Merger(PLAN, List.of(folder)).report();

        assertThat(report.tables().stream().flatMap(table -> table.rows().stream()))
                .contains(
                        List.of("", "arrivals", "calm", "fault 1"),
                        List.of("  stolen", "0.0", "0.0", "2.0"),
                        List.of("    in the kernel", "0.6", "0.6", "0.6"),
                        List.of("    computing: shards", "0.4", "0.4", "0.4"),
                        List.of("    and threads waiting for a core", "0.3", "0.3", "0.3"),
                        List.of("  other programs and interrupts", "2.0", "2.0", "0.0"),
                        List.of("percent of frames sent by standbys", "0.0", "0.0", "10.0"),
                        List.of("periods of the voice hosts", "4", "10"))
                .anyMatch(row ->
                        row.getFirst().equals("a first frame") && row.getLast().equals("6"))
                .anyMatch(row -> row.getFirst().startsWith("calm from 2 s")
                        && row.getLast().endsWith("neither host was slow"))
                .anyMatch(row -> row.getFirst().startsWith("fault 1 from 6 s")
                        && Long.parseLong(row.get(4)) == Math.round(report.value(Key.GAP_MS))
                        && row.getLast()
                                .endsWith(
                                        "the fault hit its server; box had 2.0 cores stolen; box stalled for 150 ms"));
    }

    @Test
    void thePlotShowsWhenAHostWasSlow() throws IOException {
        Path page = folder.resolve("plot.html");

        Reports.writeHtml(new Merger(PLAN, List.of(folder)).report(), page);

        assertThat(Files.readString(page)).contains(">box</text>", "fill='#000' opacity='0.50'", "fill='#b00020'");
    }

    @Test
    void readsOnlyItsOwnCoresFromTheKernel() {
        List<String> stat =
                List.of("cpu  9 9 9 9 9 9 9 9 0 0", "cpu0 9 9 9 9 9 9 9 9 0 0", "cpu1 1 2 3 40 5 6 7 8 0 0", "intr 5");

        assertThat(CoreTimes.parse(stat, List.of(1))).isEqualTo(new CoreTimes(190, 400, 50, 80));
    }

    @Test
    @RealTime
    void measuresABusyThreadUnderItsKind() throws InterruptedException {
        ThreadMeter meter = new ThreadMeter(List::of);
        meter.take();
        Map<String, Use> used = new HashMap<>();
        Thread.ofPlatform()
                .name("busy-12")
                .start(() -> {
                    while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < SECOND / 10) {
                        Thread.onSpinWait();
                    }
                    used.putAll(meter.take());
                })
                .join();

        assertThat(used.getOrDefault("rig: busy", Use.NONE).runMs()).isBetween(80L, 1000L);
    }

    private static Sample sample(int second) {
        long stolenMs = second > 6 ? 2000 : 0;
        return new Sample(
                0,
                0,
                0,
                0,
                Traffic.NONE,
                0,
                second == 7 ? 150 * MS : 0,
                1000L * second,
                100L * Math.max(0, second - 6),
                Map.of(),
                new CoreTimes(3000 - stolenMs, 1000, 0, stolenMs),
                Map.of("voice: " + ThreadMeter.kindOf("voice-3"), new Use(1000, 300, 600)));
    }
}
