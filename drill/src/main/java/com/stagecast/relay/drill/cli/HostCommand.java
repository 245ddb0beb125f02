package com.stagecast.relay.drill.cli;

import com.stagecast.relay.drill.hosts.HostRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The second step of a drill on many hosts. */
@Command(name = "host", description = "Runs this host's part of a plan, and writes its record.")
@SuppressWarnings("NullAway.Init") // picocli sets what is required
public final class HostCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "PLAN", description = "The folder that 'drill plan' wrote.")
    private Path folder;

    @Parameters(index = "1", paramLabel = "NAME", description = "This host's name in the host list.")
    private String name;

    @Option(
            names = "--start",
            paramLabel = "SECONDS",
            description = "A Unix time, the same on every host, by which the nodes will be up.")
    private @Nullable Long startS;

    @Option(names = "--cued", hidden = true, description = "For 'drill meet', which names the run and then gives cues.")
    private @Nullable Long runMs;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "Where the record and the logs go.")
    private Path out;

    @Option(
            names = "--work",
            paramLabel = "DIR",
            description = "Where nodes keep their data. Default: ${DEFAULT-VALUE}.")
    private Path work = Path.of(System.getProperty("java.io.tmpdir"));

    @Override
    public Integer call() throws IOException {
        if (runMs != null) {
            new HostRun(folder, name, runMs, work).runOnCue(System.in, out, System.out::println);
        } else if (startS != null) {
            new HostRun(folder, name, TimeUnit.SECONDS.toMillis(startS), work).run(out, System.out::println);
        } else {
            throw new IllegalArgumentException("--start is missing. 'drill meet' needs no start time");
        }
        return 0;
    }
}
