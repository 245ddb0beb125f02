package com.stagecast.relay.system.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.testing.RealTime;
import com.stagecast.relay.testing.Window;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs each benchmark once, as small as it goes. It judges no figure that depends on the machine's speed. */
@RealTime
@Tag("benchmarks")
class BenchCommandsTest {
    /** The reports count who was served, and not how fast. Only a stall as long as a frame's life changes that. */
    private static final long HARMLESS_STALL_MS = 400;

    /** In so short a run, the optimising compilers of a dozen nodes would only take the cores from them. */
    @AutoClose
    private final Launcher launcher = new Launcher(Map.of("JAVA_TOOL_OPTIONS", "-XX:TieredStopAtLevel=1"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            directory --servers 2 --listeners 200         | round=rejoin_by_receipt .* listed=200
            fanout --listeners 10 --seconds 1 --warm-up 0 | (?s)served=10 .* wrong=0
            rooms --rooms 20 --seconds 1 --warm-up 3 --takeover | (?s)taken_over=20 .* wrong=0
            fanout --crowd --listeners 600 --sample 10 --standbys --seconds 1 --warm-up 0 | (?s)served=[1-9][0-9]{2} .* wrong=0
            fanout --crowd --listeners 60 --sample 10 --servers 2 --fault cut --seconds 3 --warm-up 1 --transport xdp | (?s)listeners=120 .* wrong=0
            joins --rates 50 --seconds 1                  | joins_per_s=[1-9]
            joins --rates 200 --seconds 2 --resume        | 'joins_per_s=[1-9].* resumed_share=(1|0.[5-9])'
            catalog --rooms 2000 --rate 50 --seconds 1    | listed_with_holder=2000
            recording --rooms 20 --seconds 3 --warm-up 0  | frames=[1-9].* wrong=0
            stages --stages 2 --seconds 3                 | stages=2 .* stages_per_core=[0-9]
            talk --stages 5 --seconds 2 --warm-up 1       | stages=5 .* wrong=0
            idle --seconds 1                              | nodes=7 .* resident_mib=[1-9]
            api --rooms 100 --calls 1                     | rooms=100 call=hand_off callers=64
            handoffs --rooms 30 --rate 10 --seconds 3 --warm-up 5 | completed_per_s=[1-9].* silent_holders=0 wrong=0
            sdk                                           | listeners=100 frames=[1-9]
            start --listeners 20                          | hearing=20 all_hear_ms
            """)
    @Timeout(value = Window.TIMEOUT_MINUTES, unit = TimeUnit.MINUTES)
    void aBenchmarkRunsToItsEndAndReports(String arguments, String report, @TempDir Path folder) throws Exception {
        Launcher.Command counted = Window.measure("bench " + arguments, HARMLESS_STALL_MS, _ -> {
            Launcher.Command bench = launcher.start(Files.createTempDirectory(folder, "try"), "bench " + arguments);
            int status = bench.process().waitFor();
            String output = Files.readString(bench.log());
            System.out.println(output);
            assertThat(output).doesNotContainPattern("wrong=[1-9]");
            if (status != 0) {
                assertThat(output)
                        .as("the only failures that a stall excuses")
                        .containsPattern("silent_holders=[1-9]|the directory has no leader");
            }
            return bench;
        });

        assertThat(counted.output()).containsPattern(report);
    }
}
