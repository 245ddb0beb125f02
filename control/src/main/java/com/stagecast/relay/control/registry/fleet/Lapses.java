package com.stagecast.relay.control.registry.fleet;

import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Ends the identities of joined servers that have gone. It goes by the word of their own cell's bridges, so nothing lapses while
 * the registry is down or the cell is cut off.
 */
public final class Lapses {
    private static final long LOOK_EVERY_NS = Timing.SECOND;

    private final Catalog catalog;
    private final Rolls rolls;
    /** Looks are counted rather than time, since a member that stood still has heard nobody. */
    private Map<String, Integer> missed = Map.of();

    private final Set<String> saidGoodbye = new HashSet<>();
    private long lookAtNs;

    public Lapses(Catalog catalog, Rolls rolls) {
        this.catalog = catalog;
        this.rolls = rolls;
    }

    void onGoodbye(String server) {
        saidGoodbye.add(server);
    }

    /** Every member counts, so that a new leader need not start again. */
    public void tend(long nowNs, boolean leading, Proposer proposer) {
        if (nowNs < lookAtNs) {
            return;
        }
        lookAtNs = nowNs + LOOK_EVERY_NS;
        saidGoodbye.removeIf(server -> catalog.node(server) == null);
        Map<String, Integer> before = missed;
        missed = catalog.nodes().stream()
                .filter(this::isMissed)
                .collect(Collectors.toMap(Node::name, server -> before.getOrDefault(server.name(), 0) + 1));
        missed.forEach((server, looks) -> {
            if (leading && (saidGoodbye.contains(server) || looks * LOOK_EVERY_NS >= Joined.LAPSES_AFTER_NS)) {
                proposer.propose(new Command.Forget(server));
            }
        });
    }

    private boolean isMissed(Node server) {
        return Joined.isName(server.name())
                && !rolls.mayBeFed(server.name())
                && catalog.nodes(Role.BRIDGE, server.cell()).stream().anyMatch(bridge -> rolls.hears(bridge.name()));
    }
}
