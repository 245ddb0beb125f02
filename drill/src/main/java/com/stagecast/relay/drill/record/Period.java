package com.stagecast.relay.drill.record;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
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

    /** Frames that settled listeners missed, in a fault or not, in the same gaps. */
    public long missedBySettled;

    /**
     * The longest gap that ended here in each situation, on clean links and on lossy ones, so that none hides another.
     * A gap belongs to the cell in which it began.
     */
    private final @Nullable Gap[] longest = new Gap[2 * Situation.values().length];

    /** The longest silence of a hand-off that ended here. */
    public @Nullable Gap handoff;

    /**
     * The time between two played frames.
     *
     * @param lengthNs leaves out the speaker's silence, and {@code ownLinkNs}
     * @param ownLinkNs the time in bursts and stalls of the listener's own link
     * @param heardUpToNs when the first of the two was captured. It may have been played after its cell had died
     */
    public record Gap(
            long lengthNs,
            long ownLinkNs,
            long heardUpToNs,
            long fromNs,
            long toNs,
            Who who,
            Situation situation,
            boolean cleanLink) {}

    /** The longest first. */
    public List<Gap> gaps() {
        return Arrays.stream(longest)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(Gap::lengthNs).reversed())
                .toList();
    }

    boolean isLongest(long gapNs, Situation situation, boolean cleanLink) {
        Gap known = longest[index(situation, cleanLink)];
        return known == null || gapNs > known.lengthNs;
    }

    void add(Gap gap) {
        if (isLongest(gap.lengthNs, gap.situation, gap.cleanLink)) {
            longest[index(gap.situation, gap.cleanLink)] = gap;
        }
    }

    void addHandoff(@Nullable Gap gap) {
        if (gap != null && (handoff == null || gap.lengthNs > handoff.lengthNs)) {
            handoff = gap;
        }
    }

    private static int index(Situation situation, boolean cleanLink) {
        return 2 * situation.ordinal() + (cleanLink ? 0 : 1);
    }

    void add(Period other) {
        latency.add(other.latency);
        frames += other.frames;
        datagrams += other.datagrams;
        missedInFaults += other.missedInFaults;
        missedBySettled += other.missedBySettled;
        other.gaps().forEach(this::add);
        addHandoff(other.handoff);
    }
}
