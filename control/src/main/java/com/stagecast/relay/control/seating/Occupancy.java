package com.stagecast.relay.control.seating;

import com.stagecast.relay.core.directory.Seat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The claims on one seat. A stampede goes through these a million times, so they use no streams. */
final class Occupancy {
    private static final Comparator<SeatClaim> BY_GENERATION =
            Comparator.comparingLong(SeatClaim::generation).thenComparing(SeatClaim::kind);
    private static final Comparator<SeatClaim> HEARING_FIRST =
            Comparator.comparing(SeatClaim::hears).thenComparing(BY_GENERATION);

    final Seat seat;

    /** Oldest first. Two servers seat one generation while its listener moves, so their reports need no order. */
    List<SeatClaim> claims = List.of();

    /** The highest generation that is known to have been given out. */
    long latest;

    /** How many rounds had passed when its listed session arrived. */
    int arrivedAtRound;

    /** How many sweeps had passed when its last claim ended. */
    long lapsedAtSweep;

    /** Whether the log may be about to forget its assignment, which then covers no new claim. */
    boolean isBeingForgotten;

    Occupancy(Seat seat, long latest) {
        this.seat = seat;
        this.latest = latest;
    }

    /** The claim that lists show. */
    @Nullable
    SeatClaim listed() {
        return last(HEARING_FIRST);
    }

    @Nullable
    SeatClaim newest() {
        return last(BY_GENERATION);
    }

    /** Its claims, with a server's report in place of that server's last. A claim that stands keeps its place. */
    List<SeatClaim> claimsWith(ServerLease lease, Seat.Report report) {
        List<SeatClaim> reported = new ArrayList<>(2);
        add(reported, lease, SeatClaim.Kind.SEATED, report.seated());
        add(reported, lease, SeatClaim.Kind.COVERED, report.covered());
        add(reported, lease, SeatClaim.Kind.JOINING, report.joining());
        List<SeatClaim> all = new ArrayList<>(claims.size() + reported.size());
        for (SeatClaim claim : claims) {
            if (claim.lease() != lease || reported.remove(claim)) {
                all.add(claim);
            }
        }
        all.addAll(reported);
        return all;
    }

    static long highestSeated(List<SeatClaim> claims) {
        long highest = 0;
        for (SeatClaim claim : claims) {
            if (claim.kind() == SeatClaim.Kind.SEATED) {
                highest = Math.max(highest, claim.generation());
            }
        }
        return highest;
    }

    private static void add(List<SeatClaim> to, ServerLease lease, SeatClaim.Kind kind, long generation) {
        if (generation != 0) {
            to.add(new SeatClaim(lease, kind, generation));
        }
    }

    private @Nullable SeatClaim last(Comparator<SeatClaim> order) {
        SeatClaim last = null;
        for (SeatClaim claim : claims) {
            if (last == null || order.compare(claim, last) >= 0) {
                last = claim;
            }
        }
        return last;
    }
}
