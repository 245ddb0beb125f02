package com.stagecast.relay.bench.handoffs;

import org.HdrHistogram.Histogram;

/** What became of the hand-offs that were due during the measurement. */
final class Outcomes {
    /** Of those that succeeded. */
    final Histogram tookMs = new Histogram(3);

    long refused;
    long failed;
    long unsent;

    void add(Outcomes more) {
        tookMs.add(more.tookMs);
        refused += more.refused;
        failed += more.failed;
        unsent += more.unsent;
    }

    long missed() {
        return refused + failed + unsent;
    }
}
