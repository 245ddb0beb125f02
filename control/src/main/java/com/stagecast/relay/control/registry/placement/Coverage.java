package com.stagecast.relay.control.registry.placement;

import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.fence.FenceMessage.Sight.Heard;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which brokers reach which cells, as the bridges tell it. Unlike a broker's silence here, that is no fault of our own links.
 *
 * <p>Only a bridge's own report shows that it gets a broker's audio. One that runs and does not report may be getting it or
 * not, so whatever may feed it is needed, and nothing is known to stand in for that.
 */
public final class Coverage {
    /** A bridge may have had one report lost. */
    private static final long CURRENT_NS = 2 * FenceMessage.Progress.INTERVAL_NS + 50 * Timing.MS;

    private final Env env;
    private final ClusterClock clock;
    private final Catalog catalog;
    private final Rolls rolls;
    private final Map<String, View> views = new HashMap<>();

    /** An unbroken run of reports that named a broker. */
    private record Run(long sinceNs, long lastNs) {}

    /** What a bridge has reported. */
    private static final class View {
        final Node bridge;
        final Map<String, Run> runs = new HashMap<>();
        final Set<String> heard = new HashSet<>();
        final Map<Integer, List<Heard>> parts = new HashMap<>();
        long id;
        long atNs;

        View(Node bridge) {
            this.bridge = bridge;
        }

        /** Each room server brings a copy of each part. */
        void onPart(FenceMessage.Sight sight, Catalog catalog, long nowNs) {
            if (sight.id() != id) {
                id = sight.id();
                parts.clear();
            }
            if (parts.putIfAbsent(sight.part(), sight.brokers()) == null && parts.size() == sight.parts()) {
                take(
                        parts.values().stream()
                                .flatMap(List::stream)
                                .filter(each -> catalog.node(each.broker()) != null)
                                .toList(),
                        nowNs);
            }
        }

        private void take(List<Heard> brokers, long nowNs) {
            runs.values().removeIf(run -> run.lastNs() < atNs || nowNs - atNs >= CURRENT_NS);
            heard.clear();
            atNs = nowNs;
            for (Heard each : brokers) {
                heard.add(each.broker());
                if (each.answers()) {
                    runs.merge(each.broker(), new Run(nowNs, nowNs), (old, _) -> new Run(old.sinceNs(), nowNs));
                }
            }
        }

        boolean names(Node broker, long forNs) {
            Run run = runs.get(broker.name());
            return run != null && run.lastNs() >= atNs && run.lastNs() - run.sinceNs() >= forNs;
        }
    }

    public Coverage(Env env, ClusterClock clock, Catalog catalog, Rolls rolls) {
        this.env = env;
        this.clock = clock;
        this.catalog = catalog;
        this.rolls = rolls;
    }

    public void onSight(Link roomServer, FenceMessage.Sight sight) {
        Node bridge = catalog.node(sight.progress().voter());
        if (bridge != null && bridge.has(Role.BRIDGE) && bridge.cell().equals(roomServer.cell())) {
            views.compute(bridge.name(), (_, old) -> old != null && old.bridge.equals(bridge) ? old : new View(bridge))
                    .onPart(sight, catalog, env.nowNs());
        }
    }

    /** Whether some of its lane's bridges report, and none of them reaches it. */
    boolean isCutOff(Node broker) {
        return noBridgeOf(broker.lane(), view -> view.names(broker, 0));
    }

    /** Stricter: none of them gets anything at all from it. One that is only overloaded still sends what it can. */
    boolean isUnheard(Node broker) {
        return noBridgeOf(broker.lane(), view -> view.heard.contains(broker.name()));
    }

    private boolean noBridgeOf(Lane lane, Predicate<View> reports) {
        return current(lane).findAny().isPresent() && current(lane).noneMatch(reports);
    }

    /** Whether so many cells miss it that the rest can give it no lease. */
    boolean isOutvoted(Node broker) {
        Map<String, Boolean> byCell = current(broker.lane())
                .collect(Collectors.toMap(
                        view -> view.bridge.cell(), view -> view.names(broker, 0), Boolean::logicalOr));
        List<Boolean> votes = catalog.cells().stream()
                .filter(cell -> !cell.voter(broker.lane()).isEmpty())
                .map(cell -> byCell.getOrDefault(cell.name(), true))
                .toList();
        return votes.stream().filter(vote -> vote).count() <= votes.size() / 2;
    }

    /** Whether a broker has for this long reached every cell that another may. A cell of which nothing is heard counts as dead. */
    boolean standsIn(Node broker, Node other, long forNs) {
        return cells().filter(bridges -> !isDrained(bridges.getFirst().cell()))
                .allMatch(bridges -> !mayReach(other, bridges) || reaches(broker, bridges, forNs));
    }

    /** Past its drain's deadline a cell has no listeners. */
    private boolean isDrained(String name) {
        Cell cell = catalog.cell(name);
        return cell != null && cell.drainByMs() != 0 && clock.nowMs() >= cell.drainByMs();
    }

    /** Whether any cell of which something is heard may be getting its audio. */
    boolean mayReachAnyCell(Node broker) {
        return cells().anyMatch(bridges -> mayReach(broker, bridges));
    }

    private Stream<List<Node>> cells() {
        return catalog.nodes(Role.BRIDGE).stream().collect(Collectors.groupingBy(Node::cell)).values().stream()
                .filter(bridges -> bridges.stream().anyMatch(bridge -> reports(bridge) || rolls.hears(bridge.name())));
    }

    /** A bridge that does not report is dead only if it is missed by a broker that we hear. */
    public boolean mayReach(Node broker, Collection<Node> bridges) {
        return bridges.stream()
                .filter(bridge -> bridge.lane() == broker.lane())
                .anyMatch(bridge -> reports(bridge)
                        ? names(bridge, broker, 0)
                        : rolls.hears(bridge.name()) || !rolls.isCalledBy(broker.name()));
    }

    /** Whether one of these bridges has for this long reported that the broker answers it. */
    boolean reaches(Node broker, Collection<Node> bridges, long forNs) {
        return bridges.stream()
                .anyMatch(bridge -> bridge.lane() == broker.lane() && reports(bridge) && names(bridge, broker, forNs));
    }

    private boolean names(Node bridge, Node broker, long forNs) {
        View view = views.get(bridge.name());
        return view != null && view.names(broker, forNs);
    }

    private boolean reports(Node bridge) {
        View view = views.get(bridge.name());
        return view != null && isCurrent(view);
    }

    private Stream<View> current(Lane lane) {
        views.values().removeIf(view -> !isCurrent(view) && catalog.node(view.bridge.name()) == null);
        return views.values().stream().filter(view -> view.bridge.lane() == lane && isCurrent(view));
    }

    private boolean isCurrent(View view) {
        return env.nowNs() - view.atNs < CURRENT_NS;
    }
}
