package com.stagecast.relay.system.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.stagecast.relay.system.launcher.Launcher.Command;
import com.stagecast.relay.testing.Window;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** How a drill on real processes ended. */
record DrillOutcome(int status, String output, JsonNode report) {
    private static final Pattern CLIENTS_HELD_UP =
            Pattern.compile("clients fell \\d+ ms behind|for its turn to exchange keys|hosts stood still for");

    /** All that a stall can cause. Order, age, fencing, records and crashes are not among it. */
    private static final Pattern TIMED =
            Pattern.compile("^(gap_ms|latency_p99_ms|delivered|stale_send_s|half_joins) is "
                    + "|^the load fell short|and never heard any: |hand-offs took 5 s or more|" + CLIENTS_HELD_UP);

    /** Waits for the command, and fails at once for a problem that no stall excuses. */
    static DrillOutcome of(Command drill, Path reportFile, Window window) throws Exception {
        int status = drill.process().waitFor();
        String output = Files.readString(drill.log());
        System.out.println(output);
        assertThat(reportFile).as(output).exists();
        JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
        List<String> problems =
                report.get("problems").valueStream().map(JsonNode::asText).toList();
        assertThat(problems).as(output).allMatch(TIMED.asPredicate());
        problems.stream().filter(CLIENTS_HELD_UP.asPredicate()).findFirst().ifPresent(window::spoil);
        return new DrillOutcome(status, output, report);
    }

    void assertPassed() {
        assertThat(status).as(output).isZero();
    }
}
