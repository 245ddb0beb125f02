package com.stagecast.relay.drill.cli;

import com.stagecast.relay.drill.hosts.Plan;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.server.config.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The first step of a drill on many hosts. */
@Command(name = "plan", description = "Turns a scenario and a host list into a plan and each host's secrets.")
@SuppressWarnings("NullAway.Init") // picocli sets what is required
public final class PlanCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "SCENARIO")
    private Path scenarioFile;

    @Parameters(index = "1", paramLabel = "HOSTS")
    private Path hostsFile;

    @Parameters(index = "2", paramLabel = "PLAN", description = "A new folder.")
    private Path folder;

    @Option(names = "--seed", paramLabel = "N", description = "In place of the scenario's.")
    private @Nullable Long seed;

    @Override
    public Integer call() throws IOException {
        Scenario scenario = Scenario.read(scenarioFile);
        Plan plan = new Plan(seed == null ? scenario : scenario.withSeed(seed), Table.load(hostsFile));
        plan.write(folder);
        plan.describe().forEach(System.out::println);
        return 0;
    }
}
