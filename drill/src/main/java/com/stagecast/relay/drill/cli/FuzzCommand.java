package com.stagecast.relay.drill.cli;

import com.stagecast.relay.drill.fuzz.Campaign;
import com.stagecast.relay.drill.fuzz.RandomScenario;
import com.stagecast.relay.drill.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs many seeds in the simulation. */
@Command(name = "fuzz", description = "Simulates many random schedules, or one scenario with many seeds, in parallel.")
public final class FuzzCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "FILE", description = "A scenario, in place of random ones.")
    private @Nullable Path file;

    @Option(names = "--seeds", defaultValue = "100", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private long seeds;

    @Option(names = "--from", defaultValue = "1", paramLabel = "SEED", description = "Default: ${DEFAULT-VALUE}.")
    private long from;

    @Option(names = "--harsh", description = "Piles faults up, and judges only the counts that must always be 0.")
    private boolean harsh;

    @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (seeds < 1 || threads < 1) {
            throw new IllegalArgumentException("--seeds and --threads must be at least 1");
        }
        if (file != null && harsh) {
            throw new IllegalArgumentException("--harsh is for random scenarios, so it takes no FILE");
        }
        LongFunction<Scenario> scenarios = file != null
                ? Scenario.read(file)::withSeed
                : seed -> Scenario.parse(RandomScenario.usual(seed, harsh).toToml());
        Campaign campaign = Campaign.run(
                scenarios,
                from,
                seeds,
                threads,
                run -> run.violations().forEach(line -> System.out.println("seed " + run.seed() + ": " + line)));
        campaign.summary().forEach(System.out::println);
        if (!campaign.passed()) {
            System.out.println(
                    file != null
                            ? "Replay one: stagecast drill " + file + " --sim --seed SEED"
                            : "Replay one: stagecast drill random --seed SEED" + (harsh ? " --harsh" : "")
                                    + " >s.toml && stagecast drill s.toml --sim");
        }
        return campaign.passed() ? 0 : 1;
    }
}
