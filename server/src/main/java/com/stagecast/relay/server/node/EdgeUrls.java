package com.stagecast.relay.server.node;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where clients reach each voice node now. Its address is the catalog's, and its names follow the cluster file. A file
 * that is unusable changes nothing.
 */
final class EdgeUrls implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EdgeUrls.class);
    private static final int CHECK_EVERY_S = 2;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("edge-urls").daemon().factory());
    private final ClusterDir dir;
    private volatile Map<String, NodeConfig> nodes;
    private String seen = "";

    EdgeUrls(ClusterDir dir, ClusterFile first) {
        this.dir = dir;
        nodes = byName(first);
        var _ = timer.scheduleWithFixedDelay(this::follow, CHECK_EVERY_S, CHECK_EVERY_S, TimeUnit.SECONDS);
    }

    /** Null for a node that the file lacks, since its address alone may not be what its certificate names. */
    @Nullable
    String of(Node node) {
        NodeConfig config = nodes.get(node.name());
        return config == null ? null : config.with(node).url(NodeConfig.Service.EDGE);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void follow() {
        try {
            String toml = Files.readString(dir.clusterFile());
            if (!toml.equals(seen)) {
                seen = toml;
                nodes = byName(dir.read());
            }
        } catch (IOException | IllegalArgumentException e) {
            LOG.warn("keeping the voice nodes' URLs that are in use: {}", e.toString());
        }
    }

    private static Map<String, NodeConfig> byName(ClusterFile file) {
        return file.nodes(Role.VOICE).stream().collect(Collectors.toMap(NodeConfig::name, node -> node));
    }
}
