package com.stagecast.relay.bench.cli;

import com.stagecast.relay.bench.Bench;
import com.stagecast.relay.bench.Trial;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "start", description = "Replace a voice server three times, and time its first and its last listener.")
final class StartCommand implements Callable<Integer> {
    private static final int MAX_LISTENERS = 5000;

    @Option(names = "--listeners", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int listeners = MAX_LISTENERS;

    @Option(
            names = "--settled",
            paramLabel = "cold|warm",
            description = "Bring the crowd after 10 s, or once the server has warmed up (default: at once).")
    private String settled = "";

    @Mixin
    private final ServerCpusOption cpus = new ServerCpusOption();

    @Override
    public Integer call() throws IOException {
        if (listeners < 1 || listeners > MAX_LISTENERS) {
            throw new IllegalArgumentException("--listeners must be 1 to " + MAX_LISTENERS);
        }
        if (!settled.matches("cold|warm|")) {
            throw new IllegalArgumentException("--settled must be cold or warm");
        }
        return Bench.runStarts(Trial.ofJoins(Trial.Joins.NONE, 0, cpus.server(), cpus.load()), listeners, settled);
    }
}
