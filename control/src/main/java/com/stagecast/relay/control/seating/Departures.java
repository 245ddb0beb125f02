package com.stagecast.relay.control.seating;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** The seats that nobody claims, oldest first, while their assignments are kept. Time is counted in sweeps. */
final class Departures {
    private static final int WHOLE_SWEEPS_KEPT = 6;

    private final SequencedSet<Occupancy> unclaimed = new LinkedHashSet<>();
    private long sweeps;

    void add(Occupancy occupancy) {
        occupancy.lapsedAtSweep = sweeps;
        unclaimed.addLast(occupancy);
    }

    void addOverdue(Occupancy occupancy) {
        unclaimed.addFirst(occupancy);
    }

    void remove(Occupancy occupancy) {
        unclaimed.remove(occupancy);
    }

    boolean isEmpty() {
        return unclaimed.isEmpty();
    }

    void sweep() {
        sweeps++;
    }

    boolean hasKeptLongEnough(long lapsedAtSweep) {
        return sweeps - lapsedAtSweep > WHOLE_SWEEPS_KEPT;
    }

    List<Occupancy> overdue(int limit) {
        return unclaimed.stream()
                .limit(limit)
                .takeWhile(each -> hasKeptLongEnough(each.lapsedAtSweep))
                .toList();
    }
}
