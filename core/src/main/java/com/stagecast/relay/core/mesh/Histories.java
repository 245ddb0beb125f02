package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.protocol.wire.Role;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Tells a cell's directory from one that a restore, a recovery or a removal has replaced, and that still runs. That one has good
 * certificates, leads a group of its own, and cannot know. So each member says in its pings where its history began, and the
 * registry puts the latest in the catalog, for nodes that start later.
 */
public final class Histories {
    /** The first, of two that began at the same place. */
    private static final BinaryOperator<Cell.History> LATER =
            BinaryOperator.maxBy(Comparator.comparingLong(Cell.History::start));

    private final Role role;
    private final Catalog catalog;

    /** The last word of each node that the catalog lists, which holds while that node is down. */
    private final Map<String, Long> startByNode = new HashMap<>();

    private final Map<String, Cell.History> latestByCell = new HashMap<>();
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

    /** What the catalog should say of a cell. It stands while its member is listed and has not said otherwise. */
    public Cell.History latestOf(Cell cell) {
        Cell.History noted = cell.history();
        Cell.History latest = catalog.node(noted.member()) == null
                ? Cell.History.FIRST
                : new Cell.History(
                        Math.min(noted.start(), startByNode.getOrDefault(noted.member(), noted.start())),
                        noted.member());
        Cell.History claimed = latestByCell.getOrDefault(cell.name(), Cell.History.FIRST);
        latest = LATER.apply(latest, claimed);
        return latest.start() == 0 ? Cell.History.FIRST : latest;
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
        startByNode.keySet().removeIf(name -> catalog.node(name) == null);
        latestByCell.clear();
        catalog.nodes(Role.DIRECTORY).stream()
                .collect(Collectors.groupingBy(Node::cell))
                .forEach((cell, members) -> {
                    List<Cell.History> latestFirst = members.stream()
                            .map(Node::name)
                            .filter(startByNode::containsKey)
                            .map(name -> new Cell.History(startByNode.getOrDefault(name, 0L), name))
                            .sorted(Comparator.comparingLong(Cell.History::start)
                                    .reversed())
                            .toList();
                    // Only members that have a leader claim a history, so a true claim in a group of three is never
                    // alone.
                    int witnesses = members.size() < 3 ? 1 : 2;
                    if (!latestFirst.isEmpty()) {
                        latestByCell.put(
                                cell,
                                latestFirst.size() < witnesses ? Cell.History.FIRST : latestFirst.get(witnesses - 1));
                    }
                });
    }

    /** Only the registry is dialled by directories that its catalog lacks. */
    boolean isReplaced(Link link) {
        return link.role() == Role.DIRECTORY
                && ((role == Role.REGISTRY && !isListed(link))
                        || startByNode.getOrDefault(link.node(), 0L)
                                < Math.max(
                                        latestByCell
                                                .getOrDefault(link.cell(), Cell.History.FIRST)
                                                .start(),
                                        notedFor(link.cell())));
    }

    private long notedFor(String name) {
        Cell cell = catalog.cell(name);
        return cell == null ? 0 : cell.history().start();
    }

    private boolean isListed(Link link) {
        Node node = catalog.node(link.node());
        return node != null && node.cell().equals(link.cell());
    }
}
