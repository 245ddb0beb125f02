package com.stagecast.relay.core;

import com.stagecast.relay.protocol.env.Counters;
import java.util.List;

/** A list of nodes that the metrics show, as one gauge for each that has ever been on it. One thread sets it. */
public final class NodeGauges {
    /** The nodes that a role needs and that do not answer it, by UDP or by Raft's TCP. */
    public static final String UNREACHABLE_BY_UDP = "unreachable_by_udp:";

    public static final String UNREACHABLE_BY_TCP = "unreachable_by_tcp:";

    private final Counters counters;
    private final String prefix;
    private volatile List<String> nodes = List.of();

    public NodeGauges(Counters counters, String prefix) {
        this.counters = counters;
        this.prefix = prefix;
    }

    public static List<String> shownIn(Counters counters, String prefix) {
        return counters.snapshot().entrySet().stream()
                .filter(gauge -> gauge.getKey().startsWith(prefix) && gauge.getValue() == 1)
                .map(gauge -> gauge.getKey().substring(prefix.length()))
                .toList();
    }

    public List<String> nodes() {
        return nodes;
    }

    public void set(List<String> now) {
        List<String> before = nodes;
        nodes = now;
        before.stream()
                .filter(node -> !now.contains(node))
                .forEach(node -> counters.get(prefix + node).set(0));
        now.forEach(node -> counters.get(prefix + node).set(1));
    }
}
