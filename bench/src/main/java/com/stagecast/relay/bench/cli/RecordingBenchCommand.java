package com.stagecast.relay.bench.cli;

import com.stagecast.relay.bench.RecordingBench;
import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.server.config.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "recording",
        description = "Two real recorders, on one core each, that both record every room: 80-byte frames, 50 a second."
                + " Held means that every file is whole, and has every frame.",
        sortOptions = false)
final class RecordingBenchCommand implements Callable<Integer> {
    @Option(names = "--rooms", paramLabel = "N", description = "Rooms that talk (default: ${DEFAULT-VALUE}).")
    private int rooms = 1000;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to record (default: ${DEFAULT-VALUE}).")
    private int seconds = 30;

    @Option(
            names = "--warm-up",
            paramLabel = "S",
            description = "Seconds of talk before that (default: ${DEFAULT-VALUE}).")
    private int warmUpS = 5;

    @Option(names = "--heap-mib", paramLabel = "N", description = "Each recorder's heap (default: ${DEFAULT-VALUE}).")
    private int heapMib = 384;

    @Option(
            names = "--store",
            paramLabel = "FILE",
            description = "A file with a [recordings] table (default: a temporary folder).")
    private @Nullable Path store;

    @Override
    public Integer call() throws IOException {
        if (rooms < 1 || seconds < 1 || heapMib < 1 || warmUpS < 0) {
            throw new IllegalArgumentException(
                    "--rooms, --seconds and --heap-mib must be at least 1, and --warm-up at least 0");
        }
        Cpus allowed = Cpus.allowed();
        if (allowed.count() < 2) {
            throw new IllegalArgumentException("the recorders and the load each need a core");
        }
        // With only two cores, the recorders share one.
        Cpus recorders =
                new Cpus(List.of(allowed.numbers().getFirst(), allowed.numbers().get(allowed.count() > 2 ? 1 : 0)));
        return RecordingBench.run(new RecordingBench.Trial(
                rooms,
                warmUpS,
                seconds,
                heapMib,
                store == null ? "" : Table.load(store),
                recorders,
                allowed.without(recorders)));
    }
}
