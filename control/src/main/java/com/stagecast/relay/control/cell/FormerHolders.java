package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.seating.CellSeats;
import com.stagecast.relay.control.seating.SeatClaim;
import com.stagecast.relay.control.seating.ServerLease;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the seats that a client keeps after its ticket has taken another, and the standbys that it keeps playing beside its seat.
 * One that has moved lets its old seat go, or stops
 * renewing it, so what is still there after the longest lease is a second device on one ticket.
 */
final class FormerHolders {
    private static final long LOOK_EVERY_NS = Timing.SECOND;
    private static final long PATIENCE_NS = 10 * Timing.SECOND;

    /** A listener takes a standby that plays better within a second, but under overload neither may be good. */
    private static final long PATIENCE_WITH_COVER_NS = 14 * Timing.SECOND;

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
            table.forEachFormerHolder((place, claim) -> {
                ServerLease holder = claim.lease();
                Seat.At seat = place.at(claim.generation());
                Held held = new Held(holder.id(), seat);
                long firstSeenNs = before.getOrDefault(held, nowNs);
                sinceNs.put(held, firstSeenNs);
                if (nowNs - firstSeenNs
                        >= (claim.kind() == SeatClaim.Kind.SEATED ? PATIENCE_NS : PATIENCE_WITH_COVER_NS)) {
                    overdue.computeIfAbsent(holder.server(), _ -> new ArrayList<>())
                            .add(seat);
                }
            });
        }
        return overdue;
    }
}
