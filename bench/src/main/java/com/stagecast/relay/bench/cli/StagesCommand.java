package com.stagecast.relay.bench.cli;

import com.stagecast.relay.bench.StageBench;
import com.stagecast.relay.core.catalog.MixKind;
import com.stagecast.relay.mixer.TrialStage;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "stages",
        description =
                "Mix stages of four voices on two brokers: the delay that adds, their CPU, and the gap when a mixer or a broker is killed.")
final class StagesCommand implements Callable<Integer> {
    @Option(names = "--stages", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int stages = MixKind.MOST_ON_DEMAND_PER_SLOT;

    @Option(
            names = "--hearing",
            paramLabel = "N",
            description = "How many voices of each are sent the others (default: ${DEFAULT-VALUE}).")
    private int hearing = 3;

    @Option(names = "--seconds", description = "How long to warm up, and then to measure (default: ${DEFAULT-VALUE}).")
    private int seconds = 15;

    @Mixin
    private final ServerCpusOption cpus = new ServerCpusOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (stages < 1
                || stages > MixKind.MOST_ON_DEMAND_PER_SLOT
                || hearing < 0
                || hearing > TrialStage.VOICES
                || seconds < 1) {
            throw new IllegalArgumentException("--stages must be 1 to " + MixKind.MOST_ON_DEMAND_PER_SLOT
                    + ", --hearing 0 to " + TrialStage.VOICES + ", and --seconds at least 1");
        }
        System.out.println(StageBench.run(
                new StageBench.Plan(stages, hearing, Duration.ofSeconds(seconds), cpus.server(), cpus.load())));
        return 0;
    }
}
