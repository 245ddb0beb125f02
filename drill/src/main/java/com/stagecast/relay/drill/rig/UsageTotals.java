package com.stagecast.relay.drill.rig;

import java.util.Map;
import java.util.TreeMap;

/** A node's counters over all of its lives: totals add up, and a gauge is that of the present life. */
public final class UsageTotals {
    private final Map<String, Long> earlier = new TreeMap<>();
    private long earlierCpuNs;

    /** Takes the last that was seen of a life that has ended. */
    public void add(Usage life) {
        life.counters().forEach((name, value) -> {
            if (name.contains("_total")) {
                earlier.merge(name, value, Long::sum);
            }
        });
        earlierCpuNs += life.cpuNs();
    }

    public Usage with(Usage present) {
        Map<String, Long> counters = new TreeMap<>(earlier);
        present.counters().forEach((name, value) -> counters.merge(name, value, Long::sum));
        return new Usage(counters, earlierCpuNs + present.cpuNs());
    }
}
