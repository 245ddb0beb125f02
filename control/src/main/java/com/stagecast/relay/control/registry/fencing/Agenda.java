package com.stagecast.relay.control.registry.fencing;

import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayDeque;
import java.util.Queue;

/** Tasks in the order in which they are due, so that one which only waits costs nothing. */
final class Agenda {
    /** After a recovery every room has a fence, and the thread must still read its socket. */
    private static final int MOST_PER_TURN = 1024;

    /** Times are rounded up to this, so that thousands of tasks are due at few different times. */
    private static final long GRAIN_NS = Timing.MS;

    private static final long NEVER = Long.MAX_VALUE;

    /** A task that has been brought forward also stays under its former time, where it is passed over. */
    private final Long2ObjectSortedMap<Queue<Task>> due = new Long2ObjectRBTreeMap<>();

    abstract static class Task {
        private long dueNs = NEVER;

        /** Returns when it is next due, or {@code Long.MAX_VALUE} if only news can move it on. */
        abstract long advance(long nowNs);
    }

    /** Makes the task due by then. Tasks that are due together run in the order of these calls. */
    void add(Task task, long byNs) {
        long dueNs = byNs == NEVER ? NEVER : Math.ceilDiv(byNs, GRAIN_NS) * GRAIN_NS;
        if (dueNs < task.dueNs) {
            task.dueNs = dueNs;
            due.computeIfAbsent(dueNs, _ -> new ArrayDeque<>()).add(task);
        }
    }

    long run(long nowNs) {
        for (int left = MOST_PER_TURN; left > 0 && nextNs() <= nowNs; ) {
            long dueNs = nextNs();
            Queue<Task> tasks = due.get(dueNs);
            Task task = tasks.remove();
            if (tasks.isEmpty()) {
                due.remove(dueNs);
            }
            if (task.dueNs == dueNs) {
                left--;
                task.dueNs = NEVER;
                add(task, task.advance(nowNs));
            }
        }
        return nextNs();
    }

    private long nextNs() {
        return due.isEmpty() ? NEVER : due.firstLongKey();
    }
}
