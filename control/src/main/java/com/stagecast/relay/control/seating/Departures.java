package com.stagecast.relay.control.seating;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;

/** The rows of the seats that nobody claims, oldest first, while their assignments are kept. Time is counted in sweeps. */
final class Departures {
    private static final int WHOLE_SWEEPS_KEPT = 6;

    private final Int2LongLinkedOpenHashMap lapsedAtSweep = new Int2LongLinkedOpenHashMap();
    private long sweeps;

    void add(int row) {
        lapsedAtSweep.putAndMoveToLast(row, sweeps);
    }

    void addOverdue(int row) {
        lapsedAtSweep.putAndMoveToFirst(row, 0);
    }

    void remove(int row) {
        lapsedAtSweep.remove(row);
    }

    boolean contains(int row) {
        return lapsedAtSweep.containsKey(row);
    }

    boolean isEmpty() {
        return lapsedAtSweep.isEmpty();
    }

    void sweep() {
        sweeps++;
    }

    boolean hasKeptLongEnough(long sinceSweep) {
        return sweeps - sinceSweep > WHOLE_SWEEPS_KEPT;
    }

    boolean isOverdue(int row) {
        return hasKeptLongEnough(lapsedAtSweep.getOrDefault(row, sweeps));
    }

    int[] overdue(int limit) {
        return lapsedAtSweep
                .keySet()
                .intStream()
                .limit(limit)
                .takeWhile(this::isOverdue)
                .toArray();
    }
}
