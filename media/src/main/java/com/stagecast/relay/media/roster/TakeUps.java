package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The joins that have been taken up, until the directory is told. A take-up, and the end of the seat that it replaces, are over half
 * of the directory's work, and nobody waits for them in silence. So in a stampede they give way to the joins, for a while.
 */
final class TakeUps {
    /** More than gather during a healthy commit, unless a crowd has come. */
    private static final int CROWD = 100;

    /** A look-up waits for a take-up, and has 2.4 s to do so. */
    private static final long LONGEST_WAIT_NS = Timing.SECOND;

    private final Queue<TakeUp> waiting = new ArrayDeque<>();

    private record TakeUp(Seat seat, long atNs) {}

    void add(Seat seat, long nowNs) {
        waiting.add(new TakeUp(seat, nowNs));
    }

    /** Hands over those that are due, given how many joins are yet to be acknowledged. */
    void report(int joining, long nowNs, Consumer<Seat> report) {
        while (!waiting.isEmpty()
                && (joining < CROWD || nowNs - waiting.element().atNs() >= LONGEST_WAIT_NS)) {
            report.accept(waiting.remove().seat());
        }
    }
}
