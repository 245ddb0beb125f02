package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.seating.CellSeats;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the seats that a client keeps after its ticket has taken another. One that has moved lets its old seat go, or stops
 * renewing it, so what is still there after the longest lease is a second device on one ticket.
 */
final class FormerHolders {
    private static final long LOOK_EVERY_NS = Timing.SECOND;
    private static final long PATIENCE_NS = 10 * Timing.SECOND;

    private final CellSeats table;
    private Map<Held, Long> sinceNs = Map.of();
    private long lookAtNs;

    private record Held(long lease, Seat.At seat) {}

    FormerHolders(CellSeats table) {
        this.table = table;
    }

    /**
     * Returns, by server, the seats to end now.
     *
     * @param isCurrent if not, the later claim may be the one that is left over, on a server that cannot release it
     */
    Map<String, List<Seat.At>> onRound(long nowNs, boolean isCurrent) {
        Map<String, List<Seat.At>> overdue = new TreeMap<>();
        if (!isCurrent) {
            sinceNs = Map.of();
        } else if (nowNs >= lookAtNs) {
            lookAtNs = nowNs + LOOK_EVERY_NS;
            Map<Held, Long> before = sinceNs;
            sinceNs = new HashMap<>();
            table.forEachFormerHolder((holder, seat) -> {
                Held held = new Held(holder.id(), seat);
                long firstSeenNs = before.getOrDefault(held, nowNs);
                sinceNs.put(held, firstSeenNs);
                if (nowNs - firstSeenNs >= PATIENCE_NS) {
                    overdue.computeIfAbsent(holder.server(), _ -> new ArrayList<>())
                            .add(seat);
                }
            });
        }
        return overdue;
    }
}
