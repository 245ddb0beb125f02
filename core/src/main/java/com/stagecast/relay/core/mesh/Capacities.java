package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Capacity;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Tells the registry which nodes have the least memory for the catalog. Each role passes the least that it knows of to the
 * roles that it takes the catalog from, so the news goes up the way that the catalog comes down.
 */
final class Capacities {
    private static final long TELL_EVERY_NS = Timing.SECOND;

    private final Role role;
    private final Catalog catalog;
    private final Collection<Link> links;
    private final Counters counters;
    private final NodeContext context;
    private final Map<String, Told> told = new TreeMap<>();
    private final Writer out = new Writer();
    private Word own;
    private long tellAtNs;

    private record Told(Link link, List<Word> words) {}

    /** The least capacity in a cell, or with no cell that of the registry and the brokers. */
    private record Word(String cell, Capacity capacity) {
        boolean isOfCell() {
            return !cell.isEmpty();
        }

        static void write(Writer out, Word word) {
            out.text(word.cell).varint(word.capacity.bytes()).text(word.capacity.node());
        }

        static Word read(Reader in) {
            return new Word(in.text(), new Capacity(in.varint(), in.text()));
        }
    }

    Capacities(NodeContext context, Role role, Catalog catalog, Collection<Link> links) {
        this.role = role;
        this.catalog = catalog;
        this.links = links;
        counters = context.env().counters();
        this.context = context;
        own = ownBeside(0);
    }

    void setAssignments(long weight) {
        own = ownBeside(weight);
    }

    private Word ownBeside(long assignments) {
        return new Word(
                Topology.isInCell(role) ? context.self().cell() : "",
                Capacity.of(context.self(), context.heapBytes(), assignments));
    }

    /**
     * What the catalog must fit. The smallest cell is left out unless it is the only one, since otherwise one cell's word,
     * or its bad deploy, would stop new rooms and removals in all the others.
     */
    Capacity limit() {
        List<Word> words = words();
        int spared = catalog.cells().size() > 1 ? 1 : 0;
        return Stream.concat(
                        words.stream().filter(word -> !word.isOfCell()),
                        words.stream().filter(Word::isOfCell).skip(spared))
                .map(Word::capacity)
                .reduce(own.capacity(), BinaryOperator.minBy(Comparator.naturalOrder()));
    }

    void onMessage(Link from, Reader in) {
        if (!tells(from.role(), role)) {
            throw new MalformedException("that role does not take its catalog from this one");
        }
        List<Word> words = in.list(Word::read);
        Node sender = catalog.node(from.node());
        if (sender == null) {
            return;
        }
        if (Topology.isInCell(from.role())
                && !words.stream()
                        .allMatch(word -> word.isOfCell() && word.cell().equals(sender.cell()))) {
            throw new MalformedException("a cell speaks only for itself");
        }
        told.put(from.toString(), new Told(from, words));
    }

    void tend(long now) {
        if (now < tellAtNs) {
            return;
        }
        tellAtNs = now + TELL_EVERY_NS;
        told.values().removeIf(each -> catalog.node(each.link().node()) == null);
        // Members of the registry each hear the others, and would keep an old figure alive between them.
        List<Word> news = role == Role.REGISTRY ? List.of(own) : words();
        out.clear().choice(Topic.CATALOG).choice(CatalogFeed.Kind.CAPACITY).list(news, Word::write);
        links.stream()
                .filter(link -> link.isDialed() && tells(role, link.role()))
                .forEach(link -> link.send(out));
        counters.get("catalog_bytes").set(catalog.weight());
        counters.get("catalog_capacity_bytes").set(own.capacity().bytes());
    }

    /**
     * The least of the core and of the two smallest cells, in rising order. A node that is down still counts, since it must
     * hold the catalog when it is back. What it said of others does not.
     */
    private List<Word> words() {
        Stream<Word> heard = told.values().stream()
                .flatMap(each -> each.words().stream()
                        .filter(word -> each.link().isUp()
                                || word.capacity().node().equals(each.link().node())))
                .filter(word -> catalog.node(word.capacity().node()) != null);
        List<Word> words = new ArrayList<>();
        Stream.concat(Stream.of(own), heard)
                .sorted(Comparator.comparing(Word::capacity))
                .forEachOrdered(word -> {
                    if (words.stream().noneMatch(less -> less.cell().equals(word.cell()))
                            && (!word.isOfCell()
                                    || words.stream().filter(Word::isOfCell).count() < 2)) {
                        words.add(word);
                    }
                });
        return words;
    }

    private static boolean tells(Role from, Role to) {
        return from == to ? from == Role.REGISTRY : Topology.follows(from, to);
    }
}
