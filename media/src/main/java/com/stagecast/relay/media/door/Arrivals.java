package com.stagecast.relay.media.door;

import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** How many clients have asked one door for each room lately, which shows a rush before anybody is seated. */
final class Arrivals {
    private static final long PERIOD_NS = 2 * Timing.SECOND;

    private Long2IntOpenHashMap current = new Long2IntOpenHashMap();
    private Long2IntOpenHashMap previous = new Long2IntOpenHashMap();
    private long period;

    /** The clients of the last 2 to 4 seconds. */
    int recent(long room, long nowNs) {
        long now = nowNs / PERIOD_NS;
        if (now != period) {
            previous = now == period + 1 ? current : new Long2IntOpenHashMap();
            current = new Long2IntOpenHashMap();
            period = now;
        }
        return current.get(room) + previous.get(room);
    }

    /** Counts more, after {@link #recent}. */
    void add(long room, int count) {
        current.addTo(room, count);
    }
}
