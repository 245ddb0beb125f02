package com.stagecast.relay.cli.cluster;

import com.stagecast.relay.server.ClusterDir;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a cluster's folder, as a picocli mixin. */
public final class DirOption {
    @Option(
            names = "--dir",
            paramLabel = "FOLDER",
            defaultValue = "${env:STAGECAST_DIR:-.stagecast}",
            description = "The cluster's folder (default: $STAGECAST_DIR, or else .stagecast).")
    private Path path = Path.of("");

    public ClusterDir dir() {
        return new ClusterDir(path);
    }
}
