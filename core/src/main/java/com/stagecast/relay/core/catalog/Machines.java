package com.stagecast.relay.core.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A cell's voice servers, by the machines that they would fail with. */
public final class Machines {
    /** With fewer, the room for a loss would be half of the cell or all of it. */
    public static final int FEWEST_FOR_A_RESERVE = 3;

    private final List<Node> servers;
    private final long machines;

    public Machines(List<Node> servers) {
        this.servers = servers;
        machines = servers.stream().map(Node::machine).distinct().count();
    }

    /** Whether the cell keeps room for the loss of any one machine. */
    public boolean hasReserve() {
        return machines >= FEWEST_FOR_A_RESERVE;
    }

    /**
     * The most listeners that one loss would hand to a server, given how many it stands by for on each of the others.
     * The loss is of a machine. A cell of too few machines allows for one server, and one of too few servers for none.
     */
    public int worstLoss(Map<Node, Integer> standingBy) {
        if (servers.size() < FEWEST_FOR_A_RESERVE) {
            return 0;
        }
        Map<String, Integer> losses = new HashMap<>();
        standingBy.forEach(
                (server, count) -> losses.merge(hasReserve() ? server.machine() : server.name(), count, Integer::sum));
        return losses.values().stream().reduce(0, Math::max);
    }

    /** A server's seats, and above them its share of the largest other machine's, or else of the largest server's. */
    public long seatsWithReserve(Node server) {
        Map<String, Long> seats = new HashMap<>();
        servers.forEach(each -> seats.merge(unitOf(each), (long) each.seats(), Long::sum));
        long all = seats.values().stream().reduce(0L, Long::sum);
        seats.remove(unitOf(server));
        long largest = seats.values().stream().reduce(0L, Math::max);
        return server.seats() + Math.ceilDiv(largest * server.seats(), Math.max(1, all - largest));
    }

    private String unitOf(Node server) {
        return machines > 1 ? server.machine() : server.name();
    }
}
