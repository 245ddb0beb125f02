package com.stagecast.relay.control.registry.placement;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.census.Whereabouts;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;

/** How far regions are from each other, as brokers measure it. A distance that none has told counts as nothing. */
public final class Distances {
    /** A distance that changes by less is kept as it was, so that no room moves to and fro with it. */
    private static final long NOISE_NS = 2 * Timing.MS;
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
        if (node == null) {
            return;
        }
        Hop hop = new Hop(node.region(), distance.region());
        long newNs = distance.roundTripNs() / 2;
        if (!oneWayNs.containsKey(hop) || Math.abs(newNs - oneWayNs.get(hop)) > NOISE_NS) {
            oneWayNs.put(hop, newNs);
            excesses.clear();
        }
    }

    /** The paths between a room's people, if each takes the better of the brokers in two regions. Empty if one has not been measured. */
    Optional<Paths> paths(Whereabouts people, String one, String other) {
        List<String> anywhere = regionsOf(List.of());
        if (!people.regions().stream().allMatch(region -> isKnown(one, region) && isKnown(other, region))) {
            return Optional.empty();
        }
        return Optional.of(new Paths(
                Math.max(
                        0,
                        lengths(people.onAir(), people.listeners(), one, other).getMax()),
                lengths(people.speakers(), anywhere, one, other).getMax(),
                (long) lengths(people.speakers(), people.listeners(), one, other)
                        .getAverage(),
                Math.max(
                        lengths(people.speakers(), people.listeners(), one, one).getMax(),
                        lengths(people.speakers(), people.listeners(), other, other)
                                .getMax())));
    }

    private boolean isKnown(String broker, String cell) {
        return broker.equals(cell) || oneWayNs.containsKey(new Hop(broker, cell));
    }

    private LongSummaryStatistics lengths(List<String> speakers, List<String> listeners, String one, String other) {
        LongSummaryStatistics lengths = new LongSummaryStatistics();
        for (String speaker : speakers) {
            for (String listener : listeners) {
                lengths.accept(Math.min(pathNs(speaker, one, listener), pathNs(speaker, other, listener)));
            }
        }
        return lengths;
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
                    long worstNs = lengths(regions.contains(home) ? List.of(home) : regions, audience, one, other)
                            .getMax();
                    return Math.ceilDiv(Paths.overNs(worstNs), GRAIN_NS);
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
