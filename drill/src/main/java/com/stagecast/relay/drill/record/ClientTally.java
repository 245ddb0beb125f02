package com.stagecast.relay.drill.record;

import org.HdrHistogram.Histogram;

/** What the listeners with one kind of client heard, or those of the main rooms, so that a kind that fares badly cannot hide among the others. */
public final class ClientTally {
    /** As a {@link CellTally}'s: on clean links, and outside faults. */
    public final Histogram latency = Histograms.withDigits(2);

    public long missed;

    /** The stays in which something was heard. */
    public long listeners;

    /** Between two frames, less the listener's own link's part. */
    public long longestGapNs;

    /** Only of the main rooms. */
    public long longestHandoffGapNs;

    void add(ClientTally other) {
        longestHandoffGapNs = Math.max(longestHandoffGapNs, other.longestHandoffGapNs);
        latency.add(other.latency);
        missed += other.missed;
        listeners += other.listeners;
        longestGapNs = Math.max(longestGapNs, other.longestGapNs);
    }
}
