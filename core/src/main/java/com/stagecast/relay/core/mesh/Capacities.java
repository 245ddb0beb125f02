package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Capacity;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Tells the registry which node has the least memory for the catalog. Each role passes the least that it knows of to the
 * roles that it takes the catalog from, so the news goes up the way that the catalog comes down.
 */
final class Capacities {
    private static final long TELL_EVERY_NS = Timing.SECOND;

    private final Role role;
    private final Catalog catalog;
    private final Collection<Link> links;
    private final Counters counters;
    private final Capacity own;
    private final Map<String, Told> told = new TreeMap<>();
    private final Writer out = new Writer();
    private long tellAtNs;

    private record Told(Link link, Capacity capacity) {}

    Capacities(NodeContext context, Role role, Catalog catalog, Collection<Link> links) {
        this.role = role;
        this.catalog = catalog;
        this.links = links;
        counters = context.env().counters();
        own = Capacity.of(context.self(), context.heapBytes());
    }

    /** A node that is down still counts, since it must hold the catalog when it is back. What it said of others does not. */
    Capacity least() {
        return told.values().stream()
                .filter(each -> each.link().isUp()
                        || each.capacity().node().equals(each.link().node()))
                .map(Told::capacity)
                .filter(capacity -> catalog.node(capacity.node()) != null)
                .reduce(own, BinaryOperator.minBy(Comparator.naturalOrder()));
    }

    void onMessage(Link from, Reader in) {
        if (!tells(from.role(), role)) {
            throw new MalformedException("that role does not take its catalog from this one");
        }
        told.put(from.toString(), new Told(from, new Capacity(in.varint(), in.text())));
    }

    void tend(long now) {
        if (now < tellAtNs) {
            return;
        }
        tellAtNs = now + TELL_EVERY_NS;
        told.values().removeIf(each -> catalog.node(each.link().node()) == null);
        Capacity least = least();
        // Members of the registry each hear the others, and would keep an old figure alive between them.
        Capacity news = role == Role.REGISTRY ? own : least;
        out.clear()
                .choice(Topic.CATALOG)
                .choice(CatalogFeed.Kind.CAPACITY)
                .varint(news.bytes())
                .text(news.node());
        links.stream()
                .filter(link -> link.isDialed() && tells(role, link.role()))
                .forEach(link -> link.send(out));
        counters.get("catalog_bytes").set(catalog.weight());
        counters.get("catalog_capacity_bytes").set(own.bytes());
    }

    private static boolean tells(Role from, Role to) {
        return from == to ? from == Role.REGISTRY : Topology.follows(from, to);
    }
}
