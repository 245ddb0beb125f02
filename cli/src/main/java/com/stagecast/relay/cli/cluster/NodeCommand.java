package com.stagecast.relay.cli.cluster;

import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.StartCache;
import com.stagecast.relay.server.node.NodeMain;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = NodeCommand.NAME,
        description = "Run one node in the foreground: one of the cluster file, or with --join a new voice server.")
public final class NodeCommand implements Callable<Integer> {
    public static final String NAME = "node";

    @Mixin
    private final DirOption cluster = new DirOption();

    @Parameters(arity = "0..1", paramLabel = "NAME", description = "The node's name in cluster.toml.")
    private String name = "";

    @ArgGroup(exclusive = false, heading = "To join a running cluster:%n")
    private @Nullable JoiningOptions joining;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (name.isEmpty() == (joining == null)) {
            throw new IllegalArgumentException("give either the NAME of a node in cluster.toml, or --join");
        }
        StartCache.makeLater(Jvm.LOADED);
        if (joining == null) {
            NodeMain.run(cluster.dir(), name);
        } else {
            NodeMain.run(joining.settings());
        }
        return 0;
    }
}
