package com.stagecast.relay.server.node;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.NodeConfig;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Where clients reach each voice node now. Its address is the catalog's, and its names follow the cluster file. */
final class EdgeUrls {
    private volatile Map<String, NodeConfig> nodes;

    EdgeUrls(ClusterFile first) {
        nodes = byName(first);
    }

    /** Null for a node that the file lacks and that has given no URL, since its address alone may not be what its certificate names. */
    @Nullable
    String of(Node node) {
        if (!node.edgeUrl().isEmpty()) {
            return node.edgeUrl();
        }
        NodeConfig config = nodes.get(node.name());
        return config == null ? null : config.with(node).url(NodeConfig.Service.EDGE);
    }

    void follow(ClusterFile file) {
        nodes = byName(file);
    }

    private static Map<String, NodeConfig> byName(ClusterFile file) {
        return file.nodes(Role.VOICE).stream().collect(Collectors.toMap(NodeConfig::name, node -> node));
    }
}
