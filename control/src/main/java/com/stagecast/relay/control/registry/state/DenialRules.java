package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Denial;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.core.mesh.CatalogFeed;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What removing and adding nodes, and retiring token keys, does to the catalog's deny-list. */
public final class DenialRules {
    private final Catalog catalog;
    private final CatalogFeed feed;
    private final Map<String, Denial> leaving = new TreeMap<>();

    DenialRules(Catalog catalog, CatalogFeed feed) {
        this.catalog = catalog;
        this.feed = feed;
    }

    /** The denials of removed nodes that are not published yet, because a barrier may still need those nodes' word. */
    public Collection<Denial> leaving() {
        return Collections.unmodifiableCollection(leaving.values());
    }

    /** Runs a call's change of the catalog's nodes. */
    void track(Command.Call call, Runnable change) {
        List<String> before = catalog.nodes().stream().map(Node::name).toList();
        long version = catalog.version();
        change.run();
        before.stream()
                .filter(name -> catalog.node(name) == null)
                .forEach(name -> leaving.put(name, next(name, call.atMs(), true)));
        if (call.write() instanceof Write.PutNode(Node node)
                && catalog.version() > version
                && latest(node.name()) != null) {
            publish(next(node.name(), call.atMs(), false));
        }
    }

    void retireTokenKey(String thumbprint, long atMs) {
        if (catalog.denial(Denial.Kind.TOKEN_KEY, thumbprint) == null) {
            publish(new Denial(Denial.Kind.TOKEN_KEY, thumbprint, atMs, true));
        }
    }

    void publish(Denial denial) {
        leaving.values().removeIf(waiting -> waiting.key().equals(denial.key()) && !waiting.supersedes(denial));
        if (denial.supersedes(catalog.denial(denial.kind(), denial.name()))) {
            feed.publish(denial);
        }
    }

    Table<?> table() {
        return Table.ofMap(leaving, (out, row) -> Denial.write(out, row.getValue()), in -> {
            Denial denial = Denial.read(in);
            return Map.entry(denial.name(), denial);
        });
    }

    /** It supersedes the last record about this node, whatever the clocks that dated the two. */
    private Denial next(String node, long atMs, boolean inForce) {
        Denial last = latest(node);
        return new Denial(Denial.Kind.NODE, node, last == null ? atMs : Math.max(atMs, last.atMs() + 1), inForce);
    }

    private @Nullable Denial latest(String node) {
        return leaving.containsKey(node) ? leaving.get(node) : catalog.denial(Denial.Kind.NODE, node);
    }
}
