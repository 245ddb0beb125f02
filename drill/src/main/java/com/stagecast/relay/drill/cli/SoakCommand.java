package com.stagecast.relay.drill.cli;

import com.stagecast.relay.drill.soak.Soak;
import com.stagecast.relay.drill.soak.Trend;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "soak", description = "Churn a local cluster for hours, and show what its processes hold over time.")
final class SoakCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FOLDER", description = "A new folder, for the cluster and the samples.")
    private Path folder = Path.of("");

    @Option(names = "--minutes", description = "How long to run (default: ${DEFAULT-VALUE}).")
    private int minutes = 120;

    @Option(names = "--pace", description = "Multiplies the churn (default: ${DEFAULT-VALUE}).")
    private double pace = 1;

    @Option(names = "--port", description = "The cluster's first port (default: any that are free).")
    private int port;

    @Option(names = "--report", description = "Run nothing, and show the samples that are in the folder so far.")
    private boolean reportOnly;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!reportOnly) {
            if (minutes < 4 || !(pace >= 0.01 && pace <= 100)) {
                throw new IllegalArgumentException("--minutes is at least 4, and --pace from 0.01 to 100");
            } else if (Files.exists(folder)) {
                throw new IllegalArgumentException(folder + " exists: name a new folder, or add --report");
            }
            Soak.run(folder, minutes, pace, port);
        }
        System.out.print(Trend.read(folder).toMarkdown());
        return 0;
    }
}
