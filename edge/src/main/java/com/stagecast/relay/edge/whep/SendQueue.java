package com.stagecast.relay.edge.whep;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The cohorts that have frames to send. They go a slice at a time, so that heartbeats and checks are served in between.
 * Each is queued at most once: one that has to wait sends all its frames at its turn, which costs much less than a turn
 * for each, and so a server that has fallen behind catches up.
 */
final class SendQueue {
    private static final int PACKETS_PER_SLICE = 128;

    private final SequencedSet<Cohort> waiting = new LinkedHashSet<>();

    void add(Cohort cohort) {
        waiting.add(cohort);
    }

    /** Says whether more is waiting. */
    boolean sendSlice() {
        for (int sent = 0; sent < PACKETS_PER_SLICE && !waiting.isEmpty(); ) {
            sent += waiting.removeFirst().sendWaiting();
        }
        return !waiting.isEmpty();
    }
}
