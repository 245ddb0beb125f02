package com.stagecast.relay.bench.cli;

import com.stagecast.relay.bench.handoffs.HandoffBench;
import com.stagecast.relay.bench.handoffs.Workload;
import com.stagecast.relay.drill.isolation.Cpus;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "handoffs",
        description = "Moves the floors of talking rooms through the HTTPS API, on a cluster of real processes.",
        sortOptions = false)
final class HandoffsCommand implements Callable<Integer> {
    private static final int TALKING_PER_CORE = 300;

    @Option(names = "--rooms", paramLabel = "N", description = "Open rooms (default: ${DEFAULT-VALUE}).")
    private int rooms = 1000;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Hand-offs to offer a second (default: ${DEFAULT-VALUE}).")
    private int rate = 500;

    @Option(
            names = "--talking",
            paramLabel = "N",
            description =
                    "How many of the rooms have speakers and hand-offs (default: as many as --rate, up to 300 for each core).")
    private int talking;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to measure (default: ${DEFAULT-VALUE}).")
    private int seconds = 20;

    @Option(
            names = "--warm-up",
            paramLabel = "S",
            description = "For how long the rate rises before that (default: ${DEFAULT-VALUE}).")
    private int warmUpS = 20;

    @Option(
            names = "--registry-cpus",
            paramLabel = "LIST",
            description =
                    "Cores for the registry's three members alone, such as 0-2 (default: a quarter of 16 or more; with fewer, all share them).")
    private String registryCpus = "";

    @Option(
            names = "--broker-cpus",
            paramLabel = "LIST",
            description = "Overloads the small rooms' brokers, by keeping them all to these cores while it measures.")
    private String brokerCpus = "";

    @Override
    public Integer call() throws IOException {
        Cpus all = Cpus.allowed();
        Cpus registry = registryCpus.isEmpty() ? usualShareOf(all) : Cpus.parse(registryCpus);
        if (registry.without(all).count() > 0) {
            throw new IllegalArgumentException("--registry-cpus must be among the cores " + all);
        }
        Cpus others = registry.count() == all.count() ? all : all.without(registry);
        int inUse = talking == 0 ? Math.min(Math.min(rooms, rate), TALKING_PER_CORE * others.count()) : talking;
        Cpus brokers = brokerCpus.isEmpty() ? others : Cpus.parse(brokerCpus);
        if (brokers.without(all).count() > 0) {
            throw new IllegalArgumentException("--broker-cpus must be among the cores " + all);
        }
        return HandoffBench.run(new Workload(rooms, inUse, rate, warmUpS, seconds, registry, others, brokers));
    }

    /** Audio threads go ahead of the registry's where they share a core. */
    private static Cpus usualShareOf(Cpus all) {
        return all.count() < 16 ? all : new Cpus(all.numbers().subList(0, all.count() / 4));
    }
}
