package com.stagecast.relay.media.voice.load;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.Arrays;

/**
 * How late this server has been over the last minute: the delay that it reached in {@value #BAD_SLOTS} of its quarter seconds.
 * A machine that has been slow so often usually stays so. One pause, however long, spoils only a slot or two.
 */
public final class Lateness {
    private static final long SLOT_NS = Timing.SECOND / 4;
    private static final int SLOTS = 240;
    private static final int BAD_SLOTS = 8;
    private static final int SLOTS_OF_A_PAUSE = 2;

    private final long[] slotsNs = new long[SLOTS];
    private final long[] sorted = new long[SLOTS];
    private int slot;
    private long slotEndsNs;

    public long ns() {
        return sorted[SLOTS - BAD_SLOTS];
    }

    /** Whether its audio is often late. */
    public boolean isHigh() {
        return Pace.isLate(ns());
    }

    /** The longest delay that it has had more than once. */
    public long worstNs() {
        return sorted[SLOTS - 1 - SLOTS_OF_A_PAUSE];
    }

    /** The longest delay of the last two seconds. */
    public long recentNs() {
        long longestNs = 0;
        for (int back = 0; back <= BAD_SLOTS; back++) {
            longestNs = Math.max(longestNs, slotsNs[Math.floorMod(slot - back, SLOTS)]);
        }
        return longestNs;
    }

    /** Takes by how much audio would be held up just now. */
    public void add(long delayNs, long nowNs) {
        slotsNs[slot] = Math.max(slotsNs[slot], delayNs);
        if (nowNs >= slotEndsNs) {
            System.arraycopy(slotsNs, 0, sorted, 0, SLOTS);
            Arrays.sort(sorted);
            slot = (slot + 1) % SLOTS;
            slotsNs[slot] = 0;
            slotEndsNs = Math.max(slotEndsNs + SLOT_NS, nowNs + SLOT_NS / 2);
        }
    }
}
