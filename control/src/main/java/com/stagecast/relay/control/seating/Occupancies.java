package com.stagecast.relay.control.seating;

import com.stagecast.relay.control.directory.SeatRows;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** What the leader knows of each seat, packed into {@link SeatRows}. A seat has two claims while its listener rejoins, and seldom more. */
final class Occupancies {
    private static final int LATEST = 0;
    private static final int ARRIVED_AT_ROUND = 1;
    private static final int CLAIMS =
            2; // each is its lease's serial number, and then the claim as an Occupancy packs it
    private static final int CLAIMS_IN_A_ROW = 2;

    final SeatRows rows = new SeatRows(CLAIMS + 2 * CLAIMS_IN_A_ROW);

    /** Every lease that a claim names, by its serial number. */
    final Long2ObjectMap<ServerLease> leases = new Long2ObjectOpenHashMap<>();

    private final Int2ObjectMap<long[]> furtherClaims = new Int2ObjectOpenHashMap<>();

    /** The highest generation that is known to have been given out. It is 0 only in a new row. */
    long latest(int row) {
        return rows.get(row, LATEST);
    }

    void setLatest(int row, long generation) {
        rows.set(row, LATEST, generation);
    }

    /** How many rounds had passed when its listed session arrived. */
    long arrivedAtRound(int row) {
        return rows.get(row, ARRIVED_AT_ROUND);
    }

    void setArrivedAtRound(int row, long round) {
        rows.set(row, ARRIVED_AT_ROUND, round);
    }

    /**
     * Puts a row's claims into an occupancy, and returns that. Two servers seat one generation while its listener moves, so their
     * reports need no order.
     */
    Occupancy load(int row, Occupancy into) {
        into.clear();
        for (int i = 0; i < CLAIMS_IN_A_ROW; i++) {
            long packed = row == SeatRows.NONE ? 0 : rows.get(row, CLAIMS + 2 * i + 1);
            if (packed == 0) {
                return into;
            }
            into.add(leases.get(rows.get(row, CLAIMS + 2 * i)), packed);
        }
        long[] further = furtherClaims.get(row);
        for (int i = 0; further != null && i < further.length; i += 2) {
            into.add(leases.get(further[i]), further[i + 1]);
        }
        return into;
    }

    void store(int row, Occupancy claims) {
        for (int i = 0; i < CLAIMS_IN_A_ROW; i++) {
            rows.set(row, CLAIMS + 2 * i, i < claims.size() ? claims.lease(i).serial : 0);
            rows.set(row, CLAIMS + 2 * i + 1, i < claims.size() ? claims.packed(i) : 0);
        }
        if (claims.size() > CLAIMS_IN_A_ROW) {
            long[] further = new long[2 * (claims.size() - CLAIMS_IN_A_ROW)];
            for (int i = CLAIMS_IN_A_ROW, at = 0; i < claims.size(); i++) {
                further[at++] = claims.lease(i).serial;
                further[at++] = claims.packed(i);
            }
            furtherClaims.put(row, further);
        } else {
            furtherClaims.remove(row);
        }
    }
}
