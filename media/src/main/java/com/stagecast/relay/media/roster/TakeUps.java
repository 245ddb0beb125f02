package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The joins that have been taken up, until the directory is told. A take-up, and the end of the seat that it replaces, are over half
 * of the directory's work, and nobody waits for them in silence. So they give way to joins, for a while.
 */
final class TakeUps {
    /** A look-up waits for a take-up, and has 2.4 s to do so. */
    private static final long LONGEST_WAIT_NS = Timing.SECOND;

    private final Queue<TakeUp> waiting = new ArrayDeque<>();

    private record TakeUp(Seat seat, long dueNs) {}

    void add(Seat seat, long nowNs) {
        waiting.add(new TakeUp(seat, nowNs + LONGEST_WAIT_NS));
    }

    int size() {
        return waiting.size();
    }

    /** Whether the oldest may give way no longer. */
    boolean isOverdue(long nowNs) {
        return !waiting.isEmpty() && nowNs >= waiting.element().dueNs();
    }

    @Nullable
    Seat oldest() {
        return waiting.isEmpty() ? null : waiting.element().seat();
    }

    Seat removeOldest() {
        return waiting.remove().seat();
    }

    void clear() {
        waiting.clear();
    }
}
