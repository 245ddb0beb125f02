package com.stagecast.relay.control.registry.recovery;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whether the running cluster follows this registry. Records that were wiped, put back from an image or replaced on other hosts
 * look like any others, so a member goes by the catalog versions that the other nodes have had.
 *
 * <p>A write is acknowledged only on the word of a broker, because a restore ends only when every broker has left the old history or is fenced. In
 * case a fenced broker comes back with the old registry all the same, a member that starts also needs half of the cells, once.
 * One silent cell never stops it.
 */
public final class Lineage {
    /** Outlasts the moment in which another member has applied an entry first, and has passed it on. */
    private static final long LAG_NS = Timing.SECOND;

    private final NodeContext context;
    private final Mesh mesh;
    private final Catalog catalog;
    private long behindSinceNs = Long.MAX_VALUE;
    private long brokerFollowsUntilNs = Long.MIN_VALUE;
    private long directoryFollowsUntilNs = Long.MIN_VALUE;
    private boolean cellsHaveFollowed;

    public Lineage(NodeContext context, Mesh mesh) {
        this.context = context;
        this.mesh = mesh;
        this.catalog = mesh.catalog();
    }

    /**
     * Notes who follows this member now.
     *
     * @param hasAll whether no other member has more than this one: it leads, or all are empty
     */
    public void onTick(long nowNs, boolean hasAll) {
        if (followers(Role.BROKER).anyMatch(broker -> isKnown(broker.node()))) {
            brokerFollowsUntilNs = nowNs + LAG_NS;
        }
        if (followers(Role.DIRECTORY).findAny().isPresent()) {
            directoryFollowsUntilNs = nowNs + LAG_NS;
        }
        cellsHaveFollowed = cellsHaveFollowed || silentCells().size() <= Math.max(1, cells().count() / 2);
        behindSinceNs = hasAll && isBehind() ? Math.min(behindSinceNs, nowNs) : Long.MAX_VALUE;
        context.env().counters().get("registry_awaits_restore").set(awaitsRestore() ? 1 : 0);
    }

    /** Whether other nodes have had a later catalog. One cell could lie about that, so its word stops only a founding. */
    public boolean isBehind() {
        Role others = catalog.version() == 0 ? Role.DIRECTORY : Role.REGISTRY;
        return Math.max(mesh.highestVersion(Role.BROKER), mesh.highestVersion(others)) > catalog.version();
    }

    /** Whether a write is worth logging. A revocation still cuts its speaker if it can get to the brokers only through a cell. */
    public boolean isFollowedByAnybody() {
        return isFollowedByABroker() || context.env().nowNs() < directoryFollowsUntilNs;
    }

    public boolean isFollowedByABroker() {
        return context.env().nowNs() < brokerFollowsUntilNs;
    }

    public boolean isFollowed() {
        return isFollowedByABroker() && cellsHaveFollowed;
    }

    /** Founding excuses no silent cell, since the only one may be all that remembers the cluster. */
    public boolean isFollowedByHalfTheCells() {
        return silentCells().size() <= cells().count() / 2;
    }

    /** What an operator must do about this member's records, to follow its name in a sentence; or the empty text. */
    public String trouble() {
        if (awaitsRestore()) {
            return ReplicatedLog.LACKS_RECORDS
                    + ": use `stagecast records restore` or `recover`, or stop it if that has been done on other hosts";
        }
        return catalog.version() == 0
                ? "has no records. For a new cluster, run `stagecast cluster found`. Otherwise it must reach the other members, or you must restore a backup"
                : "";
    }

    /** For a caller whose write was not taken. */
    public String whyNotFollowed() {
        return isFollowedByABroker()
                ? "fewer than half of the cells have followed this registry since it started. Start or remove "
                        + String.join(", ", silentCells()) + ", or stop the registry if it has been replaced"
                : "no broker follows this registry. Start one, or stop the registry if it has been replaced";
    }

    private boolean awaitsRestore() {
        return behindSinceNs != Long.MAX_VALUE
                && (catalog.version() == 0 || context.env().nowNs() - behindSinceNs > LAG_NS);
    }

    private Stream<Link> followers(Role role) {
        return mesh.links(role).stream().filter(link -> link.vouchesFor(catalog.version()));
    }

    private boolean isKnown(String node) {
        return catalog.node(node) != null
                || context.seeds().stream().anyMatch(seed -> seed.name().equals(node));
    }

    private Stream<String> cells() {
        return catalog.nodes(Role.DIRECTORY).stream().map(Node::cell).distinct();
    }

    private List<String> silentCells() {
        List<String> following = followers(Role.DIRECTORY).map(Link::cell).toList();
        return cells().filter(cell -> !following.contains(cell)).toList();
    }
}
