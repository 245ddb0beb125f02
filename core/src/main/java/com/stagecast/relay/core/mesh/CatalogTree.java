package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The way that new entries take to a region's brokers while all is well, so that the registry sends each to only a few. Brokers
 * have links only to the other lane, so a parent is of that lane. It comes earlier by name there than its child does in its own,
 * which rules out a circle.
 *
 * <p>While the catalog changes fast, the roots and the directories of a region that lacks the leader take entries from a member of
 * their own region. That one then hears of each commit with the log's next entry, which is only a moment later.
 *
 * <p>Nothing depends on the tree. Every role still hears the version from all of its {@link Sources}, and asks another when its
 * parent is late. No cell is a parent, and a broker with a main slot neither has a parent nor is one.
 */
final class CatalogTree {
    /** In each lane of a region. */
    private static final int ROOTS = 2;

    private static final int CHILDREN = 8;

    /** With an entry this often, a member hears of each commit well before a follower would ask elsewhere. */
    private static final long BUSY_ENTRY_NS = 2 * Timing.MS;

    private final Node self;
    private final Role role;
    private final Mesh mesh;
    private long countedNs;
    private long countedVersion;
    private boolean isBusy;

    CatalogTree(Node self, Role role, Mesh mesh) {
        this.self = self;
        this.role = role;
        this.mesh = mesh;
    }

    /** Null if the quickest source will do. Call it regularly. */
    @Nullable
    Link parent(long nowNs) {
        Catalog catalog = mesh.catalog();
        if (nowNs - countedNs >= Timing.SECOND) {
            isBusy = catalog.version() - countedVersion >= (nowNs - countedNs) / BUSY_ENTRY_NS;
            countedNs = nowNs;
            countedVersion = catalog.version();
        }
        String broker = role == Role.BROKER ? parentOf(self, catalog) : null;
        if (broker != null) {
            return mesh.link(broker, Role.BROKER);
        }
        boolean hasMainSlot = role == Role.BROKER && mainBrokers(catalog).contains(self.name());
        return isBusy && !hasMainSlot ? memberNearby() : null;
    }

    private @Nullable Link memberNearby() {
        List<Link> near = mesh.links(Role.REGISTRY).stream()
                .filter(link -> link.isUp() && isInRegion(link))
                .toList();
        return near.isEmpty() || near.stream().anyMatch(link -> link.leads)
                ? null
                : near.get(Math.floorMod(self.name().hashCode(), near.size()));
    }

    private boolean isInRegion(Link link) {
        Node node = mesh.catalog().node(link.node());
        return node != null && node.region().equals(self.region());
    }

    /** Null for a broker that takes entries from the registry. */
    static @Nullable String parentOf(Node broker, Catalog catalog) {
        int rank = ranks(catalog, broker.region(), broker.lane()).indexOf(broker.name());
        List<String> others = ranks(catalog, broker.region(), broker.lane().other());
        return rank < ROOTS || others.isEmpty() ? null : others.get((rank - ROOTS) / CHILDREN % others.size());
    }

    private static Set<String> mainBrokers(Catalog catalog) {
        return catalog.slots().stream().filter(Slot::isMain).map(Slot::broker).collect(Collectors.toSet());
    }

    private static List<String> ranks(Catalog catalog, String region, Lane lane) {
        Set<String> main = mainBrokers(catalog);
        return catalog.nodes(Role.BROKER).stream()
                .filter(node -> node.lane() == lane && node.region().equals(region) && !main.contains(node.name()))
                .map(Node::name)
                .sorted()
                .toList();
    }
}
