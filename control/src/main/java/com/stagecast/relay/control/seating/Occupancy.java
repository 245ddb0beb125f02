package com.stagecast.relay.control.seating;

import com.stagecast.relay.control.seating.SeatClaim.Kind;
import com.stagecast.relay.core.directory.Seat;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The claims on one seat, oldest first, while they are read or changed. A stampede goes through a million of these, so one is used
 * again for every seat, and a claim is its lease and one number: its generation above its kind, so that the newer is the higher.
 */
final class Occupancy {
    private static final Kind[] KINDS = Kind.values();
    private static final int KIND_BITS = 2;

    private ServerLease[] leases = new ServerLease[4];
    private long[] claims = new long[4];
    private int size;

    int size() {
        return size;
    }

    ServerLease lease(int index) {
        return leases[index];
    }

    long packed(int index) {
        return claims[index];
    }

    long generation(int index) {
        return claims[index] >>> KIND_BITS;
    }

    Kind kind(int index) {
        return KINDS[(int) claims[index] & (1 << KIND_BITS) - 1];
    }

    void clear() {
        size = 0;
    }

    void add(ServerLease lease, long packed) {
        if (size == claims.length) {
            leases = Arrays.copyOf(leases, 2 * size);
            claims = Arrays.copyOf(claims, 2 * size);
        }
        leases[size] = lease;
        claims[size++] = packed;
    }

    /** The claim that lists show. */
    @Nullable
    SeatClaim listed() {
        return last(true);
    }

    @Nullable
    SeatClaim newest() {
        return last(false);
    }

    /** Takes a server's report in place of that server's last. A claim that stands keeps its place. */
    void replace(ServerLease lease, Seat.Report report) {
        for (int i = size - 1; i >= 0; i--) {
            if (leases[i] == lease && generation(i) != kind(i).in(report)) {
                remove(i);
            }
        }
        addIfNew(lease, Kind.SEATED, report.seated());
        addIfNew(lease, Kind.COVERED, report.covered());
        addIfNew(lease, Kind.JOINING, report.joining());
    }

    void removeBelow(long generation) {
        for (int i = size - 1; i >= 0; i--) {
            if (generation(i) < generation) {
                remove(i);
            }
        }
    }

    /** Says whether there were any. */
    boolean removeThoseOf(Predicate<ServerLease> isOver) {
        int before = size;
        for (int i = size - 1; i >= 0; i--) {
            if (isOver.test(leases[i])) {
                remove(i);
            }
        }
        return size < before;
    }

    long highestSeated() {
        long highest = 0;
        for (int i = 0; i < size; i++) {
            highest = Math.max(highest, kind(i) == Kind.SEATED ? generation(i) : 0);
        }
        return highest;
    }

    /** Whether several servers play to it. */
    boolean isHeardTwice() {
        int seated = 0;
        int covered = 0;
        for (int i = 0; i < size; i++) {
            seated += kind(i) == Kind.SEATED ? 1 : 0;
            covered += kind(i) == Kind.COVERED ? 1 : 0;
        }
        return seated + covered > 1;
    }

    @SuppressWarnings("EnumOrdinal") // The kinds are declared in order of strength.
    private void addIfNew(ServerLease lease, Kind kind, long generation) {
        if (generation == 0) {
            return;
        }
        long packed = generation << KIND_BITS | kind.ordinal();
        for (int i = 0; i < size; i++) {
            if (leases[i] == lease && claims[i] == packed) {
                return;
            }
        }
        add(lease, packed);
    }

    private void remove(int index) {
        size--;
        for (int i = index; i < size; i++) {
            leases[i] = leases[i + 1];
            claims[i] = claims[i + 1];
        }
    }

    /** The newest, and of equal ones the last to be reported. */
    private @Nullable SeatClaim last(boolean hearingFirst) {
        int last = 0;
        for (int i = 1; i < size; i++) {
            boolean onlyOneHears = hearingFirst && kind(i).hears() != kind(last).hears();
            if (onlyOneHears ? kind(i).hears() : claims[i] >= claims[last]) {
                last = i;
            }
        }
        return size == 0 ? null : new SeatClaim(leases[last], kind(last), generation(last));
    }
}
