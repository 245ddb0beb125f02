package com.stagecast.relay.control.registry.fencing;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Tasks in the order in which they are due, so that one which only waits costs nothing. */
final class Agenda {
    /** After a recovery every room has a fence, and the thread must still read its socket. */
    private static final int MOST_PER_TURN = 1024;

    private final NavigableSet<Task> due =
            new TreeSet<>(Comparator.<Task>comparingLong(task -> task.dueNs).thenComparingLong(task -> task.place));
    private long places;

    abstract static class Task {
        private long dueNs = Long.MAX_VALUE;
        private long place;

        /** Returns when it is next due, or {@code Long.MAX_VALUE} if only news can move it on. */
        abstract long advance(long nowNs);
    }

    /** Makes the task due by then. Tasks that are due together run in the order of these calls. */
    void add(Task task, long dueNs) {
        if (dueNs < task.dueNs) {
            if (task.dueNs != Long.MAX_VALUE) {
                due.remove(task);
            }
            task.dueNs = dueNs;
            task.place = places++;
            due.add(task);
        }
    }

    long run(long nowNs) {
        for (int i = 0; i < MOST_PER_TURN && !due.isEmpty() && due.first().dueNs <= nowNs; i++) {
            Task task = due.removeFirst();
            task.dueNs = Long.MAX_VALUE;
            add(task, task.advance(nowNs));
        }
        return due.isEmpty() ? Long.MAX_VALUE : due.first().dueNs;
    }
}
