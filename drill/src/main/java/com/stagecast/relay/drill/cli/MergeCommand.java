package com.stagecast.relay.drill.cli;

import com.stagecast.relay.drill.hosts.Merger;
import com.stagecast.relay.drill.hosts.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The last step of a drill on many hosts. */
@Command(name = "merge", description = "Judges the records of a plan's hosts, and gives the usual report.")
@SuppressWarnings("NullAway.Init") // picocli sets what is required
public final class MergeCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "PLAN", description = "The folder that 'drill plan' wrote.")
    private Path folder;

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "DIR", description = "Searched for the hosts' records.")
    private List<Path> records;

    @Mixin
    private ReportOptions output = new ReportOptions();

    @Override
    public Integer call() throws IOException {
        output.check();
        Plan plan = Plan.read(folder);
        Merger merger = new Merger(plan, records);
        merger.notes().forEach(System.out::println);
        return output.publish(merger.report());
    }
}
