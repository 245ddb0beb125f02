package com.stagecast.relay.server.node;

import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the cluster file while a node runs. A file that is unusable changes nothing. */
final class FileWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileWatch.class);
    private static final int CHECK_EVERY_S = 2;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("cluster-file").daemon().factory());
    private final ClusterDir dir;
    private final Consumer<ClusterFile> onChange;
    private String seen = "";

    FileWatch(ClusterDir dir, Consumer<ClusterFile> onChange) {
        this.dir = dir;
        this.onChange = onChange;
        var _ = timer.scheduleWithFixedDelay(this::follow, CHECK_EVERY_S, CHECK_EVERY_S, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void follow() {
        try {
            // Joined servers go by the date, so that counts as a change.
            String texts = dir.describedAtMs() + "\n" + Files.readString(dir.clusterFile())
                    + (Files.exists(dir.addressesFile()) ? Files.readString(dir.addressesFile()) : "");
            if (!texts.equals(seen)) {
                seen = texts;
                onChange.accept(dir.read());
            }
        } catch (IOException | IllegalArgumentException e) {
            LOG.warn("keeping the cluster file that is in use: {}", e.toString());
        }
    }
}
