package com.stagecast.relay.drill.cli.bench;

import com.stagecast.relay.drill.bench.Bench;
import com.stagecast.relay.drill.bench.Trial;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "start",
        description = "Replace a voice server three times, and time its first and its 5,000th listener.")
final class StartCommand implements Callable<Integer> {
    @Mixin
    private final ServerCpusOption cpus = new ServerCpusOption();

    @Override
    public Integer call() throws IOException {
        return Bench.runStarts(Trial.ofJoins(List.of(), 0, cpus.server(), cpus.load()));
    }
}
