package com.stagecast.relay.core.reactions;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.NavigableSet;
import java.util.function.LongConsumer;

/** Visits rooms in turn, each about once a second and a tenth of them at a time, so that many rooms hold no thread up. */
public final class RoomSweep {
    private static final int SLICES = 10;
    private static final long SLICE_NS = Timing.SECOND / SLICES;

    private final int mostInSlice;
    private long last = Long.MAX_VALUE;
    private long beganNs = Long.MIN_VALUE / 2;
    private long dueNs;

    /** With more rooms than this, each has its turn less often. */
    public RoomSweep(int mostPerSecond) {
        mostInSlice = mostPerSecond / SLICES;
    }

    /** Returns when to call again. The visitor may remove rooms. */
    public long onTick(NavigableSet<Long> rooms, long nowNs, LongConsumer visitor) {
        if (nowNs >= dueNs && !rooms.isEmpty()) {
            if (last == Long.MAX_VALUE) {
                last = 0;
                beganNs = nowNs;
            }
            int slice = Math.min(mostInSlice, Math.ceilDiv(rooms.size(), SLICES));
            Long next = rooms.higher(last);
            for (; next != null && slice > 0; next = rooms.higher(last), slice--) {
                last = next;
                visitor.accept(last);
            }
            last = next == null ? Long.MAX_VALUE : last;
            dueNs = Math.max(nowNs + SLICE_NS, next == null ? beganNs + Timing.SECOND : 0);
        }
        return rooms.isEmpty() ? Long.MAX_VALUE : dueNs;
    }
}
