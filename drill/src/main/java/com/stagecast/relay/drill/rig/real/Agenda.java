package com.stagecast.relay.drill.rig.real;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Tasks by their time, and then in the order in which they came. Any thread may use it. */
final class Agenda {
    private final PriorityQueue<Item> items =
            new PriorityQueue<>(Comparator.comparingLong(Item::timeNs).thenComparingLong(Item::order));
    private long added;

    private record Item(long timeNs, long order, Runnable task) {}

    /** Returns whether the task is now the first, so that whoever waits must look again. */
    synchronized boolean add(long timeNs, Runnable task) {
        boolean first = timeNs < nextNs();
        items.add(new Item(timeNs, added++, task));
        return first;
    }

    synchronized @Nullable Runnable takeDue(long nowNs) {
        return nextNs() <= nowNs ? items.remove().task : null;
    }

    synchronized long nextNs() {
        return items.isEmpty() ? Long.MAX_VALUE : items.element().timeNs;
    }
}
