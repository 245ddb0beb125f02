package com.stagecast.relay.cli;

import com.stagecast.relay.server.local.ScratchFolder;
import com.stagecast.relay.server.local.StartCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** What a start cache learns from: every role starting, the command line at work, and listeners joining. */
public final class Training implements StartCache.Training {
    private static final int LISTENERS = 4;

    @Override
    public void run() throws IOException {
        try (ScratchFolder folder = ScratchFolder.create("stagecast-training");
                Rehearsal rehearsal = new Rehearsal(folder.path())) {
            rehearsal.start();
            command(folder.path(), "room", "create", "show");
            command(folder.path(), "floor", "grant", "show", "caster");
            rehearsal.play("show", "caster", LISTENERS);
            command(folder.path(), "cluster", "status");
        }
    }

    private static void command(Path cluster, String... words) throws IOException {
        String[] arguments = Stream.concat(Stream.of(words), Stream.of("--dir", cluster.toString()))
                .toArray(String[]::new);
        if (Main.commandLine().execute(arguments) != 0) {
            throw new IOException("'" + String.join(" ", words) + "' failed");
        }
    }
}
