package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.protocol.wire.Role;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Tells a cell's directory from one that a restore, a recovery or a removal has replaced, and that still runs. That one has good
 * certificates, leads a group of its own, and cannot know. So each member says in its pings where its history began.
 */
public final class Histories {
    private final Role role;
    private final Catalog catalog;

    /** The last word of each node that the catalog lists, which holds while that node is down. */
    private final Map<String, Long> startByNode = new HashMap<>();

    private final Map<String, Long> latestByCell = new HashMap<>();
    private LongSupplier own = () -> ReplicatedLog.NO_HISTORY;

    Histories(Role role, Catalog catalog) {
        this.role = role;
        this.catalog = catalog;
    }

    /** For a directory's member. */
    public void claim(LongSupplier start) {
        own = start;
    }

    /** Whether a node of this cell that the catalog lists has been a member of a directory that was at work. */
    public boolean hasAny(String cell) {
        return latestByCell.containsKey(cell);
    }

    long own() {
        return own.getAsLong();
    }

    void onClaim(Link from, long start) {
        if (from.role() == Role.DIRECTORY
                && start != ReplicatedLog.NO_HISTORY
                && isListed(from)
                && !Long.valueOf(start).equals(startByNode.put(from.node(), start))) {
            review();
        }
    }

    /** After a claim or the catalog's nodes have changed. */
    void review() {
        latestByCell.clear();
        startByNode.keySet().removeIf(name -> catalog.node(name) == null);
        for (Node node : catalog.nodes(Role.DIRECTORY)) {
            Long start = startByNode.get(node.name());
            if (start != null) {
                latestByCell.merge(node.cell(), start, Math::max);
            }
        }
    }

    /** Only the registry is dialled by directories that its catalog lacks. */
    boolean isReplaced(Link link) {
        return link.role() == Role.DIRECTORY
                && ((role == Role.REGISTRY && !isListed(link))
                        || startByNode.getOrDefault(link.node(), 0L) < latestByCell.getOrDefault(link.cell(), 0L));
    }

    private boolean isListed(Link link) {
        Node node = catalog.node(link.node());
        return node != null && node.cell().equals(link.cell());
    }
}
