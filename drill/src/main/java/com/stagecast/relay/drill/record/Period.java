package com.stagecast.relay.drill.record;

import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** What one cell's listeners heard in one step of the timeline. */
public final class Period {
    /** From capture to play, on clean links. */
    public final Histogram latency = Histograms.withDigits(1);

    public long frames;

    /** Beacons included. */
    public long datagrams;

    /** Frames that listeners on clean links missed in a fault, in the gaps that ended here. */
    public long missedInFaults;

    /** The longest gap that ended here on a clean link. It belongs to the cell in which it began. */
    public @Nullable Gap cleanGap;

    /** Kept apart, since waits for repairs would hide what a fault does. */
    public @Nullable Gap lossyGap;

    /**
     * The time between two played frames.
     *
     * @param lengthNs leaves out silence and the link's own losses
     * @param heardUpToNs when the first of the two was captured. It may have been played after its cell had died
     */
    public record Gap(long lengthNs, long heardUpToNs, long fromNs, long toNs, Who who, boolean cleanLink) {}

    boolean isLongest(long gapNs, boolean cleanLink) {
        Gap known = cleanLink ? cleanGap : lossyGap;
        return known == null || gapNs > known.lengthNs;
    }

    void add(@Nullable Gap gap) {
        if (gap != null && isLongest(gap.lengthNs, gap.cleanLink)) {
            cleanGap = gap.cleanLink ? gap : cleanGap;
            lossyGap = gap.cleanLink ? lossyGap : gap;
        }
    }

    void add(Period other) {
        latency.add(other.latency);
        frames += other.frames;
        datagrams += other.datagrams;
        missedInFaults += other.missedInFaults;
        add(other.cleanGap);
        add(other.lossyGap);
    }
}
