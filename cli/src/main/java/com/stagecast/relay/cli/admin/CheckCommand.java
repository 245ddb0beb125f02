package com.stagecast.relay.cli.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.ClusterInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

    @Mixin
    private final Patience patience = new Patience();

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
        patience.check();
        if (stage.before != null && !build.isEmpty()) {
            throw new IllegalArgumentException("--build goes with --after");
        }
        CellCheck.Baseline baseline = stage.after == null ? null : read(stage.after);
        ClusterWatch.Source source = ClusterWatch.through(api);
        CellCheck.find(source.look(), cell);
        ClusterWatch.Spell well = new ClusterWatch(source, patience.withinS)
                .await(
                        cell + (baseline == null ? " is not safe to upgrade" : " has not come back well"),
                        patience.forS,
                        now -> baseline == null ? of(now).faultsBefore() : of(now).faultsAfter(baseline, build),
                        spell -> baseline == null
                                ? List.of()
                                : of(spell.last()).faultInReportsSince(of(spell.first()), baseline).stream()
                                        .toList());
        CellCheck now = of(well.last());
        if (stage.before != null) {
            Files.write(stage.before, Json.write(now.baselineSince(of(well.first()))));
        }
        api.print(new Verdict(cell, (stage.before == null ? "came back well: " : "safe to upgrade: ") + now.summary()));
        return 0;
    }

    private CellCheck of(ClusterInfo cluster) {
        return new CellCheck(cluster, cell);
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
