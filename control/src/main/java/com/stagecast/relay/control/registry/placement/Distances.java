package com.stagecast.relay.control.registry.placement;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How far regions are from each other, as brokers measure it. A distance that none has told counts as nothing. */
public final class Distances {
    /** What a latency of 250 ms leaves, after the slowest links of a listener and a speaker that the promises cover. */
    private static final long LONGEST_TIMELY_PATH_NS = 125 * Timing.MS;
    /** Paths that differ by less share the rooms. */
    private static final long GRAIN_NS = 10 * Timing.MS;

    private final Catalog catalog;
    private final Map<Hop, Long> oneWayNs = new HashMap<>();
    private final Map<Path, Long> excesses = new HashMap<>();

    private record Hop(String broker, String cell) {}

    private record Path(String home, List<String> cells, String one, String other) {}

    public Distances(Catalog catalog) {
        this.catalog = catalog;
    }

    public void onReport(String broker, FenceMessage.Distance distance) {
        Node node = catalog.node(broker);
        if (node != null) {
            oneWayNs.put(new Hop(node.region(), distance.region()), distance.roundTripNs() / 2);
            excesses.clear();
        }
    }

    /**
     * By how many grains the worst path from a speaker to a listener is too long, if each takes the better of the brokers in two regions.
     *
     * @param home where the speakers are. If no cell is there, they may be in any cell's region
     * @param cells where the listeners are, or empty for any cell
     */
    long excess(String home, List<String> cells, String one, String other) {
        return oneWayNs.isEmpty()
                ? 0
                : excesses.computeIfAbsent(new Path(home, cells, one, other), _ -> {
                    List<String> regions = regionsOf(List.of());
                    List<String> audience = regionsOf(cells);
                    long worstNs = LONGEST_TIMELY_PATH_NS;
                    for (String speaker : regions.contains(home) ? List.of(home) : regions) {
                        for (String listener : audience) {
                            worstNs = Math.max(
                                    worstNs,
                                    Math.min(pathNs(speaker, one, listener), pathNs(speaker, other, listener)));
                        }
                    }
                    return Math.ceilDiv(worstNs - LONGEST_TIMELY_PATH_NS, GRAIN_NS);
                });
    }

    private List<String> regionsOf(List<String> cells) {
        return catalog.nodes(Role.BRIDGE).stream()
                .filter(bridge -> cells.isEmpty() || cells.contains(bridge.cell()))
                .map(Node::region)
                .distinct()
                .toList();
    }

    private long pathNs(String speaker, String broker, String listener) {
        return oneWayNs.getOrDefault(new Hop(broker, speaker), 0L)
                + oneWayNs.getOrDefault(new Hop(broker, listener), 0L);
    }
}
