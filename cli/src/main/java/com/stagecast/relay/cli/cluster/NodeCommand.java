package com.stagecast.relay.cli.cluster;

import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.StartCache;
import com.stagecast.relay.server.node.NodeMain;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = NodeCommand.NAME, description = "Run one node of a cluster in the foreground.")
public final class NodeCommand implements Callable<Integer> {
    public static final String NAME = "node";

    @Mixin
    private final DirOption cluster = new DirOption();

    @Parameters(paramLabel = "NAME", description = "The node's name in cluster.toml.")
    private String name = "";

    @Override
    public Integer call() throws IOException {
        StartCache.makeLater(Jvm.LOADED);
        NodeMain.run(cluster.dir(), name);
        return 0;
    }
}
