package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.lead.Stewardship;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Capacity;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import java.util.Map;

/** Every member holds every assignment, so a directory takes no more than its smallest member can. */
final class Headroom {
    /** A cell's 320,000 seats, with each taken three times over within a minute. */
    private static final int MAX_ASSIGNMENTS = 1_000_000;

    private Headroom() {}

    static boolean isFull(NodeContext context, Catalog catalog, Stewardship stewardship, Directory directory) {
        return directory.size() >= MAX_ASSIGNMENTS
                || directory.weight() >= mostWeight(context, catalog, stewardship, directory.weight());
    }

    /** The most that the assignments may weigh. The others are asked only once half of what any member holds is used. */
    private static long mostWeight(NodeContext context, Catalog catalog, Stewardship stewardship, long weight) {
        long least =
                Capacity.forAssignments(context.self(), context.heapBytes(), catalog, context.catalogBudgetBytes());
        if (weight > Capacity.forAssignments(context.self(), 0, catalog, context.catalogBudgetBytes()) / 2) {
            for (Map.Entry<String, Long> heap : stewardship.heapsOfFellows().entrySet()) {
                Node fellow = catalog.node(heap.getKey());
                least = Math.min(
                        least,
                        Capacity.forAssignments(
                                fellow == null ? context.self() : fellow,
                                heap.getValue(),
                                catalog,
                                context.catalogBudgetBytes()));
            }
        }
        return least;
    }
}
