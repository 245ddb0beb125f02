package com.stagecast.relay.control.registry;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a leader with no records may begin a catalog. A registry that has lost every disk looks to itself like a new
 * one, and a second catalog would take writes that the running nodes never get. So it goes by their word, and silence is none.
 */
final class Founding {
    private final NodeContext context;
    private final Mesh mesh;
    private final ReplicatedLog log;

    Founding(NodeContext context, Mesh mesh, ReplicatedLog log) {
        this.context = context;
        this.mesh = mesh;
        this.log = log;
    }

    /** Returns whether this member must take no write yet, and tells the operator why. */
    boolean holdsUp() {
        boolean due = mesh.catalog().version() == 0 && log.isLeader();
        boolean awaitsRestore = due
                && Stream.of(Role.BROKER, Role.DIRECTORY)
                        .flatMap(role -> mesh.links(role).stream())
                        .anyMatch(link -> link.catalogVersion() > 0);
        context.env().counters().get("registry_awaits_restore").set(awaitsRestore ? 1 : 0);
        String trouble = "";
        if (awaitsRestore) {
            trouble = "has lost its records, which running nodes had: use `stagecast records restore`";
        } else if (due && log.mayHaveLostAll()) {
            List<String> awaited = Stream.concat(awaited(Role.BROKER, Node::name), awaited(Role.DIRECTORY, Node::cell))
                    .toList();
            if (!awaited.isEmpty()) {
                trouble = "has no records, and begins none until most brokers and most cells have answered. Start "
                        + String.join(", ", awaited);
            }
        }
        log.report(trouble);
        return !trouble.isEmpty();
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
        return link != null && link.isUp() && link.hasNoCatalog();
    }
}
