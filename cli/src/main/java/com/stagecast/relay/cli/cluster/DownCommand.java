package com.stagecast.relay.cli.cluster;

import com.stagecast.relay.server.local.LocalCluster;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "down", description = "Stop the cluster that 'up' started. Its rooms and keys stay on disk.")
public final class DownCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private final DirOption cluster = new DirOption();

    @Override
    public Integer call() throws IOException {
        int stopped;
        try (Closeable _ = cluster.dir().exists() ? cluster.dir().lock() : null;
                LocalCluster nodes = LocalCluster.adopt(cluster.dir())) {
            stopped = nodes.running().size();
        }
        spec.commandLine()
                .getOut()
                .println(
                        stopped == 0
                                ? "No node of " + cluster.dir().path() + " is running."
                                : "Stopped " + stopped + " nodes.");
        return 0;
    }
}
