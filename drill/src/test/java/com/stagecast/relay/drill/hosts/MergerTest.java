package com.stagecast.relay.drill.hosts;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.judge.Verdict;
import com.stagecast.relay.drill.play.Player;
import com.stagecast.relay.drill.record.HostRecord;
import com.stagecast.relay.drill.rig.Span;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergerTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final Scenario SCENARIO = Scenario.parse("""
            name = "merge"
            scale = { run_s = 4, cells = 1, voice_servers_per_cell = 2, seats_per_server = 10 }
            rooms = [{ id = "match", listeners = 6 }]
            faults = [{ at_s = 2, for_s = 1, do = "pause", role = "voice" }]
            """);
    private static final String HOSTS = """
            hosts = [
              { name = "crowd{1..3}", cores = 2, takes = ["listeners", "core"] },
              { name = "voice", cores = 2, takes = ["voice"] },
            ]
            """;
    private static final HostRecord RECORD = Player.play(SCENARIO, new SimRig(SCENARIO.scale(), 1));

    private final Plan plan = new Plan(SCENARIO, HOSTS + "outside = [{ fault = 1, host = \"voice\" }]");
    private final long faultNs = Player.leadNs(SCENARIO) + 2 * SECOND;
    private Path folder = Path.of("");

    @BeforeEach
    void writeRecords(@TempDir Path temporary) throws IOException {
        folder = temporary;
        write("crowd1", START_MS, 0);
        write("crowd2", START_MS, 3 * MS);
        write("crowd3", START_MS, 4 * MS);
        write("voice", START_MS, 90 * MS, new Span(faultNs + 100 * MS, faultNs + 700 * MS));
    }

    @Test
    void countsTheTwoWorstClocksOfHostsWithClientsAndTimesTheOperatorsFault() throws IOException {
        Merger merger = new Merger(plan, List.of(folder));

        assertThat(merger.clockErrorNs()).isEqualTo(7 * MS);
        assertThat(merger.notes()).containsExactly("fault 1: voice was out of reach from 2.1 s until 2.7 s");
        assertThat(troubles()).isEmpty();
    }

    @Test
    void aMissingHostSpoilsTheRun() throws IOException {
        Files.delete(folder.resolve("crowd2" + HostLog.SUFFIX));

        assertThat(troubles()).containsExactly("there is no record from crowd2");
    }

    @Test
    void aFaultThatTheOperatorMadeAtAnotherTimeSpoilsTheRun() throws IOException {
        write("voice", START_MS, 0, new Span(faultNs + 2 * SECOND, faultNs + 3 * SECOND));

        assertThat(troubles()).singleElement().asString().contains("never out of reach");
    }

    @Test
    void refusesARecordOfAnotherRun() throws IOException {
        write("crowd3", START_MS + 1000, 0);

        assertThatIllegalArgumentException().isThrownBy(this::troubles).withMessageContaining("another run");
    }

    @Test
    void givesTheLimitsOfTimeAgainWithoutAStalledHostAndDropsNoViolation() throws IOException {
        HostRecord spoiled = HostRecord.read(folder.resolve("crowd2" + HostLog.RECORD_SUFFIX));
        spoiled.tally().count(Key.PLAYED_LATE, SECOND, "a frame");
        spoiled.tally().count(Key.OUT_OF_ORDER, SECOND, "a frame");
        spoiled.write(folder.resolve("crowd2" + HostLog.RECORD_SUFFIX));
        List<Span> stalls = List.of(new Span(faultNs, faultNs + 600 * MS));
        new HostLog("crowd2", START_MS, plan.runId(START_MS), 0, List.of(), stalls, List.of(), true).write(folder);

        Merger merger = new Merger(plan, List.of(folder));
        Report report = merger.report();

        assertThat(merger.notes()).contains("crowd2: stalls 1, the longest 600 ms from 2.0 s");
        assertThat(report.verdict()).isEqualTo(Verdict.FAILED);
        assertThat(report.value(Key.PLAYED_LATE)).isEqualTo(1);
        assertThat(report.details())
                .containsEntry("hosts_stalled", 1.0)
                .containsEntry("played_late_on_steady_hosts", 0.0)
                .doesNotContainKey("out_of_order_on_steady_hosts");
    }

    private List<String> troubles() throws IOException {
        return new Merger(plan, List.of(folder)).records().getFirst().troubles();
    }

    private void write(String host, long startMs, long errorNs, Span... silences) throws IOException {
        new HostLog(host, startMs, plan.runId(startMs), errorNs, List.of(silences), List.of(), List.of(), true)
                .write(folder);
        RECORD.write(folder.resolve(host + HostLog.RECORD_SUFFIX));
    }
}
