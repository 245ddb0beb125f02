package com.stagecast.relay.control.registry;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader from taking writes that the running nodes would never get, because they have the catalog of another history.
 * Records that were lost, put back, or replaced on other hosts look like any others, so it goes by the nodes' word. To begin a
 * catalog it must have that word, and silence is none. To stop one, a cell's is not enough. To take a write it must hear some node that will get it.
 */
final class Lineage {
    /** A leader is also behind for the moment in which a follower has applied an entry first. */
    private static final long REPORT_AFTER_NS = Timing.SECOND;

    /** Outlasts that moment too. */
    private static final long WITNESSED_FOR_NS = Timing.SECOND;

    private final NodeContext context;
    private final Mesh mesh;
    private final ReplicatedLog log;
    private long behindSinceNs = Long.MAX_VALUE;
    private long witnessedUntilNs = Long.MIN_VALUE;

    Lineage(NodeContext context, Mesh mesh, ReplicatedLog log) {
        this.context = context;
        this.mesh = mesh;
        this.log = log;
    }

    /** Returns whether this member must log nothing, and tells the operator why. */
    boolean holdsUp() {
        boolean blank = mesh.catalog().version() == 0;
        // A catalog that an operator has had begun afresh starts beyond every version that a node can have.
        boolean inDoubt = log.isLeader() && (!blank || log.mayHaveLostAll());
        boolean behind = inDoubt && isBehind(blank);
        long nowNs = context.env().nowNs();
        if (vouches(Role.BROKER) || vouches(Role.DIRECTORY)) {
            witnessedUntilNs = nowNs + WITNESSED_FOR_NS;
        }
        if (blank && log.lacksFounder() && !isBehind(true) && awaited().isEmpty()) {
            log.letFound();
        }
        behindSinceNs = behind ? Math.min(behindSinceNs, nowNs) : Long.MAX_VALUE;
        boolean awaitsRestore = behind && (blank || nowNs - behindSinceNs > REPORT_AFTER_NS);
        context.env().counters().get("registry_awaits_restore").set(awaitsRestore ? 1 : 0);
        List<String> awaited = blank && inDoubt ? awaited() : List.of();
        if (awaitsRestore) {
            log.report(
                    "lacks records that other nodes have had: use `stagecast records restore` or `recover`, or stop it if that has been done on other hosts");
        } else if (!awaited.isEmpty()) {
            log.report("has no records, and begins none until most brokers and most cells have answered. Start "
                    + String.join(", ", awaited));
        } else {
            log.report("");
        }
        return behind || !awaited.isEmpty();
    }

    /** A registry that no broker and no cell dials may be one that they have left for its successor. */
    boolean isWitnessed() {
        return context.env().nowNs() < witnessedUntilNs;
    }

    private boolean vouches(Role role) {
        return mesh.links(role).stream()
                .anyMatch(link -> link.vouchesFor(mesh.catalog().version()));
    }

    private boolean isBehind(boolean blank) {
        return isAhead(Role.BROKER) || isAhead(blank ? Role.DIRECTORY : Role.REGISTRY);
    }

    private List<String> awaited() {
        return Stream.concat(awaited(Role.BROKER, Node::name), awaited(Role.DIRECTORY, Node::cell))
                .toList();
    }

    private boolean isAhead(Role role) {
        return mesh.highestVersion(role) > mesh.catalog().version();
    }

    /** The witnesses that are silent, unless most have spoken. */
    private Stream<String> awaited(Role role, Function<Node, String> witness) {
        List<Node> nodes = context.seeds().stream()
                .filter(node -> node.has(role) && !(role == Role.BROKER && node.spare()))
                .toList();
        List<String> heard = nodes.stream()
                .filter(node -> hasNoCatalog(mesh.link(node.name(), role)))
                .map(witness)
                .distinct()
                .toList();
        List<String> silent = nodes.stream()
                .map(witness)
                .distinct()
                .filter(name -> !heard.contains(name))
                .toList();
        return heard.size() > silent.size() ? Stream.empty() : silent.stream();
    }

    private static boolean hasNoCatalog(@Nullable Link link) {
        return link != null && link.vouchesFor(0);
    }
}
