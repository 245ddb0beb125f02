package com.stagecast.relay.control.seating;

import com.stagecast.relay.core.directory.Seat;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The claims on one seat, oldest first. A stampede goes through these a million times, so they use no streams. */
record Occupancy(List<SeatClaim> claims) {
    /** The claim that lists show. */
    @Nullable
    SeatClaim listed() {
        return last(true);
    }

    @Nullable
    SeatClaim newest() {
        return last(false);
    }

    /** The same, with a server's report in place of that server's last. A claim that stands keeps its place. */
    Occupancy with(ServerLease lease, Seat.Report report) {
        List<SeatClaim> all = new ArrayList<>(claims.size() + 1);
        for (SeatClaim claim : claims) {
            if (claim.lease() != lease || claim.generation() == claim.kind().in(report)) {
                all.add(claim);
            }
        }
        addIfNew(all, lease, SeatClaim.Kind.SEATED, report.seated());
        addIfNew(all, lease, SeatClaim.Kind.COVERED, report.covered());
        addIfNew(all, lease, SeatClaim.Kind.JOINING, report.joining());
        return new Occupancy(all);
    }

    private static void addIfNew(List<SeatClaim> to, ServerLease lease, SeatClaim.Kind kind, long generation) {
        if (generation != 0 && !to.contains(new SeatClaim(lease, kind, generation))) {
            to.add(new SeatClaim(lease, kind, generation));
        }
    }

    long highestSeated() {
        long highest = 0;
        for (SeatClaim claim : claims) {
            highest = Math.max(highest, claim.kind() == SeatClaim.Kind.SEATED ? claim.generation() : 0);
        }
        return highest;
    }

    boolean isSeatedTwice() {
        int seated = 0;
        for (SeatClaim claim : claims) {
            seated += claim.kind() == SeatClaim.Kind.SEATED ? 1 : 0;
        }
        return seated > 1;
    }

    private @Nullable SeatClaim last(boolean hearingFirst) {
        SeatClaim last = null;
        for (SeatClaim claim : claims) {
            if (last == null
                    || ((hearingFirst && claim.hears() != last.hears()) ? claim.hears() : !last.isNewerThan(claim))) {
                last = claim;
            }
        }
        return last;
    }
}
