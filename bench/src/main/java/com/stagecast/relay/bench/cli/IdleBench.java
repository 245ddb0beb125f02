package com.stagecast.relay.bench.cli;

import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.server.local.ScratchFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "idle",
        description = "Start the cluster that 'up' would, and measure its start-up, memory and idle CPU.")
final class IdleBench implements Callable<Integer> {
    private static final int NODES = 7;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "To settle, and again to measure (default: ${DEFAULT-VALUE}).")
    private int seconds = 10;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (seconds < 1) {
            throw new IllegalArgumentException("--seconds must be at least 1");
        }
        ClusterFile file = ClusterFile.of(Layout.compact(2, 2, 1000, FreePorts.forNodes(NODES)));
        try (ScratchFolder folder = ScratchFolder.create("stagecast-bench");
                LocalCluster nodes = new LocalCluster(ClusterDir.create(folder.path(), file))) {
            long startNs = System.nanoTime();
            for (String name : file.names()) {
                nodes.start(name, Jvm.LIGHT.owned());
            }
            nodes.found();
            nodes.awaitReady(Duration.ofMinutes(2));
            double readyS = (System.nanoTime() - startNs) / 1e9;
            double startCpuS = cpuS(nodes, file.names());
            Thread.sleep(Duration.ofSeconds(seconds));
            double settledCpuS = cpuS(nodes, file.names());
            Thread.sleep(Duration.ofSeconds(seconds));
            long memoryBytes = 0;
            for (String name : file.names()) {
                memoryBytes += nodes.residentBytes(name);
            }
            PrintWriter out = spec.commandLine().getOut();
            out.printf(
                    Locale.ROOT,
                    "nodes=%d ready_s=%.1f start_cpu_s=%.1f resident_mib=%d idle_cores=%.3f%n",
                    NODES,
                    readyS,
                    startCpuS,
                    memoryBytes >> 20,
                    (cpuS(nodes, file.names()) - settledCpuS) / seconds);
        }
        return 0;
    }

    private static double cpuS(LocalCluster nodes, List<String> names) {
        return names.stream().mapToLong(name -> nodes.cpuTime(name).toMillis()).sum() / 1e3;
    }
}
