package com.stagecast.relay.protocol.speak;

import com.stagecast.relay.protocol.wire.Timing;

/** The limit on a room's messages. Each costs a stretch of time, by its size, and a burst may run some way ahead of the clock. */
public final class MessageRate {
    /** Half of what speech at 32 kbit/s takes. */
    public static final int BYTES_PER_SECOND = 2000;

    /** What a message counts for beside its topic and data. */
    public static final int HEAD_BYTES = 64;

    public static final long BURST_NS = 4 * Timing.SECOND;

    private final long burstNs;
    private long spentUntilNs = Long.MIN_VALUE;

    public MessageRate(long burstNs) {
        this.burstNs = burstNs;
    }

    public static long costNs(int bytes) {
        return (HEAD_BYTES + bytes) * Timing.SECOND / BYTES_PER_SECOND;
    }

    /** Spends for a message whose topic and data have so many bytes, if there is room, and says whether there was. */
    public boolean trySpend(int bytes, long nowNs) {
        boolean hasRoom = hasRoomFor(bytes, nowNs);
        if (hasRoom) {
            spentUntilNs = Math.max(spentUntilNs, nowNs) + costNs(bytes);
        }
        return hasRoom;
    }

    public boolean hasRoomFor(int bytes, long nowNs) {
        return Math.max(spentUntilNs, nowNs) + costNs(bytes) <= nowNs + burstNs;
    }

    /** Whether a new one would allow no more. */
    public boolean isRested(long nowNs) {
        return spentUntilNs <= nowNs;
    }
}
