package com.stagecast.relay.server.node;

import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.keys.SafeFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last cluster file that listed a member of a group. The file drops a member before its group does, and after a power cut in
 * between, the group needs it to start.
 */
final class LastListing implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LastListing.class);

    private final Scribe scribe = new Scribe("listing");
    private final Path copy;
    private final String name;

    LastListing(ClusterDir dir, String name) {
        this.copy = copyOf(dir, name);
        this.name = name;
    }

    /** The cluster file that a node starts with. */
    static ClusterFile read(ClusterDir dir, String name) throws IOException {
        ClusterFile present = dir.read();
        if (present.names().contains(name) || !Files.exists(copyOf(dir, name))) {
            return present;
        }
        LOG.warn(
                "the cluster file no longer lists {}. It starts as it last ran, in case its group still needs it",
                name);
        return ClusterFile.read(copyOf(dir, name));
    }

    void follow(ClusterFile file) {
        if (file.seeds().stream()
                .anyMatch(node -> node.name().equals(name) && (node.has(Role.REGISTRY) || node.has(Role.DIRECTORY)))) {
            scribe.thread.execute(() -> write(file));
        }
    }

    @Override
    public void close() {
        scribe.close();
    }

    private void write(ClusterFile file) {
        try {
            SafeFiles.writePublic(copy, file.toToml());
        } catch (IOException e) {
            LOG.warn("cannot keep a copy of the cluster file: {}", e.toString());
        }
    }

    private static Path copyOf(ClusterDir dir, String name) {
        return dir.data(name).resolve("last-listing.toml");
    }
}
