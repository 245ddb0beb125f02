package com.stagecast.relay.cli.cluster;

import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.StartCache;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "prepare",
        description = "Make this build's start caches now, rather than on first use, and print their folder.")
public final class PrepareCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws IOException {
        StartCache cache = StartCache.ofLauncher()
                .orElseThrow(() -> new IllegalArgumentException(
                        "start caches are off: STAGECAST_CACHE is 'none', or STAGECAST_JAVA_OPTS names a collector"));
        cache.make(Jvm.LOADED);
        cache.make(Jvm.LIGHT);
        spec.commandLine().getOut().println(cache.folder());
        return 0;
    }
}
