package com.stagecast.relay.drill.record;

import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** What one cell's listeners heard in one step of the timeline. */
public final class Period {
    /** From capture to play, on clean links. */
    public final Histogram latency = Histograms.withDigits(1);

    /** Frames that listeners on clean links missed in a fault, in the gaps that ended here. */
    public long missedInFaults;

    /** The longest gap that ended here. It belongs to the cell in which it began. */
    public @Nullable Gap gap;

    /** The time between two played frames; {@code lengthNs} leaves out silence and the link's own losses. */
    public record Gap(long lengthNs, long fromNs, long toNs, Who who) {}

    boolean isLongest(long gapNs) {
        return gap == null || gapNs > gap.lengthNs;
    }

    void add(Period other) {
        latency.add(other.latency);
        missedInFaults += other.missedInFaults;
        if (other.gap != null && isLongest(other.gap.lengthNs)) {
            gap = other.gap;
        }
    }
}
