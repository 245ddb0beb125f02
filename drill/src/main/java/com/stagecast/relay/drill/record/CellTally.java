package com.stagecast.relay.drill.record;

import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** What one cell's listeners heard. */
public final class CellTally {
    /** From capture to play, on clean links and outside faults. It counts the frames that were played there. */
    public final Histogram latency = Histograms.withDigits(2);

    /** Frames that were missed on clean links and outside faults. */
    public long missed;

    public final SortedMap<Integer, Period> periods = new TreeMap<>();

    private transient int currentIndex = -1;
    private transient Period current = new Period();

    public long deliveries() {
        return periods.values().stream().mapToLong(period -> period.frames).sum();
    }

    public long datagrams() {
        return periods.values().stream().mapToLong(period -> period.datagrams).sum();
    }

    Period period(int index) {
        if (index != currentIndex) {
            currentIndex = index;
            current = periods.computeIfAbsent(index, _ -> new Period());
        }
        return current;
    }

    void add(CellTally other) {
        latency.add(other.latency);
        missed += other.missed;
        other.periods.forEach((index, period) -> period(index).add(period));
    }
}
