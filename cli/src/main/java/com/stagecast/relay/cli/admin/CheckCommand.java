package com.stagecast.relay.cli.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "check",
        description = {
            "Check that a cell is safe to upgrade, or that it came back well, from its nodes, its canary and its listeners.",
            "The exit status is 0 if so, and 1 if not."
        })
final class CheckCommand implements Callable<Integer> {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    @Mixin
    private final Api api = new Api();

    @Option(names = "--cell", required = true, paramLabel = "CELL", description = "The cell.")
    private String cell = "";

    @ArgGroup(multiplicity = "1")
    private Stage stage = new Stage();

    @Option(
            names = "--build",
            paramLabel = "VERSION",
            description = "With --after, the build that all of its nodes must run.")
    private String build = "";

    /** The default is a little longer than the canary takes to join again. */
    @Option(
            names = "--for-s",
            paramLabel = "SECONDS",
            description = "How long it must be well without a break (default: ${DEFAULT-VALUE}).")
    private int forS = 35;

    @Option(
            names = "--within-s",
            paramLabel = "SECONDS",
            description = "How long it has to become well (default: ${DEFAULT-VALUE}).")
    private int withinS = 60;

    static final class Stage {
        @Option(
                names = "--before",
                required = true,
                paramLabel = "FILE",
                description = "Before the upgrade. It writes to this file how things stand.")
        @Nullable
        Path before;

        @Option(
                names = "--after",
                required = true,
                paramLabel = "FILE",
                description = "After the upgrade. It compares with that file.")
        @Nullable
        Path after;
    }

    record Verdict(String cell, String verdict) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (forS < 1 || withinS < 0) {
            throw new IllegalArgumentException("--for-s must be at least 1, and --within-s at least 0");
        } else if (stage.before != null && !build.isEmpty()) {
            throw new IllegalArgumentException("--build goes with --after");
        }
        CellCheck.Baseline baseline = stage.after == null ? null : read(stage.after);
        long startNs = System.nanoTime();
        long wellSinceNs = startNs;
        CellCheck firstWell = null;
        List<String> said = List.of();
        while (true) {
            CellCheck now = new CellCheck(api.call(new Read.GetCluster()), cell);
            if (firstWell == null) {
                firstWell = now;
                wellSinceNs = System.nanoTime();
            }
            boolean isLongEnough = System.nanoTime() - wellSinceNs >= forS * Timing.SECOND;
            List<String> faults = baseline == null ? now.faultsBefore() : now.faultsAfter(baseline, build);
            if (baseline != null && isLongEnough) {
                now.faultInReportsSince(firstWell, baseline).ifPresent(faults::add);
            }
            if (faults.isEmpty() && isLongEnough) {
                pass(now, firstWell);
                return 0;
            } else if (!faults.isEmpty()) {
                if (System.nanoTime() - startNs >= withinS * Timing.SECOND) {
                    throw new Failure(cell
                            + (baseline == null ? " is not safe to upgrade: " : " has not come back well: ")
                            + String.join("; ", faults));
                } else if (!faults.equals(said)) {
                    api.note("waiting, since " + String.join("; ", faults));
                }
                firstWell = null;
            }
            said = faults;
            Thread.sleep(LOOK_EVERY);
        }
    }

    private void pass(CellCheck now, CellCheck firstWell) throws IOException {
        if (stage.before != null) {
            Files.write(stage.before, Json.write(now.baselineSince(firstWell)));
        }
        api.print(new Verdict(cell, (stage.before == null ? "came back well: " : "safe to upgrade: ") + now.summary()));
    }

    private CellCheck.Baseline read(Path file) throws IOException {
        try {
            CellCheck.Baseline baseline = Json.MAPPER.readValue(Files.readAllBytes(file), CellCheck.Baseline.class);
            if (baseline != null && baseline.cell().equals(cell)) {
                return baseline;
            }
        } catch (JsonProcessingException _) {
            // It gets the same answer as another cell's.
        }
        throw new IllegalArgumentException(file + " was not written by 'cluster check --cell " + cell + " --before'");
    }
}
