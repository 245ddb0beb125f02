package com.stagecast.relay.recorder.assembly;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Frames that fill a hole in one source, but are numbered after so much more of it that the hole is written by the time they come. One run
 * through a recording collects them, and the next puts them in their place.
 */
final class Strays {
    /** Each comes from the second in which a broker that is cut off still has its lease. */
    private static final int MOST = 10_000;

    private static final Comparator<Takeovers.Item> IN_TIME = Comparator.<Takeovers.Item>comparingLong(
                    item -> item.frame().grant())
            .thenComparingLong(Takeovers.Item::middleNs);

    private final Queue<Takeovers.Item> items = new PriorityQueue<>(IN_TIME);
    private boolean isCollecting = true;

    /** Says whether it has taken the frame. */
    boolean offer(Takeovers.Item item) {
        return isCollecting && items.size() < MOST && items.add(item);
    }

    boolean isEmpty() {
        return items.isEmpty();
    }

    /** For the second run. */
    void stopCollecting() {
        isCollecting = false;
    }

    /** Removes the earliest, if its place is before this frame. */
    Takeovers.@Nullable Item takeBefore(Takeovers.Item next) {
        return isCollecting || items.isEmpty() || IN_TIME.compare(items.element(), next) >= 0 ? null : items.remove();
    }
}
