package com.stagecast.relay.system.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.testing.RealTime;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The small form of the rehearsal in docs/show-day.md. The script cannot see a stall of one node alone, so its limits
 * of time are widened here. The simulated tests of the stage, the recorders and the fleet hold the real ones.
 */
@RealTime
@Tag("alone")
class RehearsalTest {
    private static final int LONGEST_STALL_MS = 3000;

    @TempDir
    Path folder;

    @Test
    @Timeout(600)
    void aShowIsHeardAndRecordedWhileServersComeAndGoAndAMixerAndARecorderDie() throws Exception {
        assumeTrue(System.getenv("FFMPEG") != null, "$FFMPEG names no ffmpeg");

        String output = rehearse("--servers 2 --listeners 40 --cells 1 --hold-s 1 --port " + FreePorts.forNodes(10));

        assertThat(output).contains("ok      2 of 2 joined servers drained", "ok      ffmpeg decodes");
        assumeFalse(output.contains("\nvoid "), output);
        assertThat(figures(output, "(?:listeners was|absent from it for) (\\d+) ms"))
                .as(output)
                .hasSize(4)
                .allMatch(ms -> ms < LONGEST_STALL_MS);
        assertThat(figures(output, "lacks (\\d+) frames"))
                .as(output)
                .singleElement()
                .matches(frames -> frames * 20 < LONGEST_STALL_MS);
    }

    private String rehearse(String options) throws Exception {
        Path log = folder.resolve("log");
        ProcessBuilder builder = new ProcessBuilder(("../tools/rehearsal/run " + options).split(" "))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.environment().put("STAGECAST_CACHE", "none");
        builder.environment().put("TMPDIR", folder.toString());
        Process script = builder.start();
        try {
            script.waitFor();
        } finally {
            script.destroy();
            script.onExit().join();
        }
        return Files.readString(log);
    }

    private static List<Integer> figures(String output, String pattern) {
        return Pattern.compile(pattern)
                .matcher(output)
                .results()
                .map(match -> Integer.parseInt(match.group(1)))
                .toList();
    }
}
