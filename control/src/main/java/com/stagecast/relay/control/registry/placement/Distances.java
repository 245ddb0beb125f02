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
    private final Map<List<String>, Long> excesses = new HashMap<>();

    private record Hop(String broker, String cell) {}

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
     */
    long excess(String home, String one, String other) {
        return oneWayNs.isEmpty()
                ? 0
                : excesses.computeIfAbsent(List.of(home, one, other), _ -> {
                    List<String> regions = catalog.nodes(Role.BRIDGE).stream()
                            .map(Node::region)
                            .distinct()
                            .toList();
                    long worstNs = LONGEST_TIMELY_PATH_NS;
                    for (String speaker : regions.contains(home) ? List.of(home) : regions) {
                        for (String listener : regions) {
                            worstNs = Math.max(
                                    worstNs,
                                    Math.min(pathNs(speaker, one, listener), pathNs(speaker, other, listener)));
                        }
                    }
                    return Math.ceilDiv(worstNs - LONGEST_TIMELY_PATH_NS, GRAIN_NS);
                });
    }

    private long pathNs(String speaker, String broker, String listener) {
        return oneWayNs.getOrDefault(new Hop(broker, speaker), 0L)
                + oneWayNs.getOrDefault(new Hop(broker, listener), 0L);
    }
}
