package com.stagecast.relay.bench.cli;

import com.stagecast.relay.bench.Bench;
import com.stagecast.relay.bench.Trial;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "joins",
        description = "One real voice server takes joins at each rate in turn, from the URL to the first audio.",
        sortOptions = false)
final class JoinsCommand implements Callable<Integer> {
    private static final int MAX_RATE = 50_000;

    @Option(names = "--rates", paramLabel = "N", split = ",", description = "A second. Default: ${DEFAULT-VALUE}.")
    private List<Integer> rates = List.of(1000, 1700, 3000);

    @Option(names = "--seconds", paramLabel = "S", description = "How long to measure (default: ${DEFAULT-VALUE}).")
    private int seconds = 10;

    @Option(
            names = "--resume",
            description = "Listeners start from the resumption that they saved on their last visit.")
    private boolean resume;

    @Mixin
    private final ServerCpusOption cpus = new ServerCpusOption();

    @Override
    public Integer call() throws IOException {
        if (seconds < 1 || rates.stream().anyMatch(rate -> rate < 1 || rate > MAX_RATE)) {
            throw new IllegalArgumentException("--seconds must be at least 1, and --rates 1 to " + MAX_RATE);
        }
        return Bench.run(Trial.ofJoins(new Trial.Joins(rates, resume), seconds, cpus.server(), cpus.load()));
    }
}
