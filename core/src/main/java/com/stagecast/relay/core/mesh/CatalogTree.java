package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The way that new entries take to a region's brokers while all is well, so that the registry sends each to only a few. Brokers
 * have links only to the other lane, so a parent is of that lane. It comes earlier by name there than its child does in its own,
 * which rules out a circle.
 *
 * <p>Nothing depends on the tree. Every broker still hears the version from all of its {@link Sources}, and asks another when its
 * parent is late. No cell has a place in it, and a broker with a main slot neither has a parent nor is one.
 */
final class CatalogTree {
    /** In each lane of a region. */
    private static final int ROOTS = 2;

    private static final int CHILDREN = 8;

    private CatalogTree() {}

    /** Null for a broker that takes entries from the registry. */
    static @Nullable String parentOf(Node broker, Catalog catalog) {
        int rank = ranks(catalog, broker.region(), broker.lane()).indexOf(broker.name());
        List<String> others = ranks(catalog, broker.region(), broker.lane().other());
        return rank < ROOTS || others.isEmpty() ? null : others.get((rank - ROOTS) / CHILDREN % others.size());
    }

    private static List<String> ranks(Catalog catalog, String region, Lane lane) {
        Set<String> main =
                catalog.slots().stream().filter(Slot::isMain).map(Slot::broker).collect(Collectors.toSet());
        return catalog.nodes(Role.BROKER).stream()
                .filter(node -> node.lane() == lane && node.region().equals(region) && !main.contains(node.name()))
                .map(Node::name)
                .sorted()
                .toList();
    }
}
