package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.catalog.Machines;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * How many voice servers a cell should have, for an autoscaler. Each of its servers works that out from the others' reports.
 *
 * @param joinedServers how many of them must be joined ones, beside those of the cluster file that are at work
 */
public record Demand(int servers, int joinedServers) {
    /** With six cells this full, the listeners of a lost one fit in the rest, and a crowd has room while servers start. */
    private static final double TARGET_SHARE = 5.0 / 8;

    /** A server that is short of CPU or bandwidth, or slow, counts as full. Call it on the voice server's thread. */
    public static Demand of(Peers peers, Catalog catalog, String cell) {
        List<Node> live = catalog.nodes(Role.VOICE, cell).stream()
                .filter(server -> peers.isLive(server.name()))
                .map(server -> Objects.requireNonNull(catalog.node(server.name())))
                .toList();
        long taken = live.stream()
                .filter(server -> server.drainByMs() != Joined.STARTING)
                .mapToLong(server -> server.seats() - peers.seatsToSpare(server.name()))
                .sum();
        Map<Boolean, LongSummaryStatistics> seats = live.stream()
                .filter(server -> Joined.isName(server.name()) || server.drainByMs() == 0)
                .collect(Collectors.partitioningBy(
                        server -> Joined.isName(server.name()), Collectors.summarizingLong(Node::seats)));
        LongSummaryStatistics fixed = Objects.requireNonNull(seats.get(false));
        LongSummaryStatistics joined = Objects.requireNonNull(seats.get(true));
        double seatsOfNext = Math.max(1, (joined.getCount() > 0 ? joined : fixed).getAverage());
        double more = Math.ceil((taken / TARGET_SHARE - fixed.getSum()) / seatsOfNext);
        int servers = (int) Math.max(Machines.FEWEST_FOR_A_RESERVE, fixed.getCount() + more);
        return new Demand(servers, (int) Math.max(0, servers - fixed.getCount()));
    }

    public void show(Counters counters) {
        counters.get("cell_servers_wanted").set(servers);
        counters.get("cell_joined_servers_wanted").set(joinedServers);
    }
}
