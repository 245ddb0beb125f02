package com.stagecast.relay.cli.drill;

import com.stagecast.relay.drill.fuzz.RandomScenario;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the scenario that a seed stands for. */
@Command(name = "random", description = "Prints a scenario with random faults, the same for the same seed.")
public final class RandomCommand implements Runnable {
    @Option(names = "--seed", defaultValue = "1", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private long seed;

    @Option(names = "--harsh", description = "Piles faults up, and judges only the counts that must always be 0.")
    private boolean harsh;

    @Option(names = "--faults", paramLabel = "N", description = "How many. Default: as in 'drill fuzz'.")
    private int faults;

    @Option(names = "--listeners", paramLabel = "N", description = "How many. Default: as in 'drill fuzz'.")
    private int listeners;

    @Override
    public void run() {
        if (faults < 0 || listeners < 0) {
            throw new IllegalArgumentException("--faults and --listeners cannot be negative");
        }
        RandomScenario usual = RandomScenario.usual(seed, harsh);
        System.out.print(new RandomScenario(
                        seed,
                        harsh,
                        faults == 0 ? usual.faults() : faults,
                        listeners == 0 ? usual.listeners() : listeners)
                .toToml());
    }
}
