package com.stagecast.relay.control.seating;

import com.stagecast.relay.control.directory.SeatRows;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** What the leader knows of each seat, packed into {@link SeatRows}. A seat has two claims while its listener rejoins, and seldom more. */
final class Occupancies {
    private static final int LATEST = 0;
    private static final int ARRIVED_AT_ROUND = 1;
    private static final int CLAIMS = 2; // each is its lease's serial number, and then its generation above its kind
    private static final int CLAIMS_IN_A_ROW = 2;
    private static final List<SeatClaim.Kind> KINDS = List.of(SeatClaim.Kind.values());

    final SeatRows rows = new SeatRows(CLAIMS + 2 * CLAIMS_IN_A_ROW);

    /** Every lease that a claim names, by its serial number. */
    final Long2ObjectMap<ServerLease> leases = new Long2ObjectOpenHashMap<>();

    private final Int2ObjectMap<List<SeatClaim>> furtherClaims = new Int2ObjectOpenHashMap<>();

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

    /** A copy, oldest first. Two servers seat one generation while its listener moves, so their reports need no order. */
    Occupancy claims(int row) {
        List<SeatClaim> claims = new ArrayList<>(CLAIMS_IN_A_ROW);
        for (int i = 0; row != SeatRows.NONE && i < CLAIMS_IN_A_ROW; i++) {
            long packed = rows.get(row, CLAIMS + 2 * i + 1);
            if (packed != 0) {
                claims.add(new SeatClaim(
                        leases.get(rows.get(row, CLAIMS + 2 * i)), KINDS.get((int) packed & 3), packed >>> 2));
            }
        }
        if (furtherClaims.containsKey(row)) {
            claims.addAll(furtherClaims.get(row));
        }
        return new Occupancy(claims);
    }

    void setClaims(int row, Occupancy occupancy) {
        List<SeatClaim> claims = occupancy.claims();
        for (int i = 0; i < CLAIMS_IN_A_ROW; i++) {
            SeatClaim claim = i < claims.size() ? claims.get(i) : null;
            rows.set(row, CLAIMS + 2 * i, claim == null ? 0 : claim.lease().serial);
            rows.set(
                    row, CLAIMS + 2 * i + 1, claim == null ? 0 : claim.generation() << 2 | KINDS.indexOf(claim.kind()));
        }
        if (claims.size() > CLAIMS_IN_A_ROW) {
            furtherClaims.put(row, List.copyOf(claims.subList(CLAIMS_IN_A_ROW, claims.size())));
        } else {
            furtherClaims.remove(row);
        }
    }
}
