package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/** When each of a thread's rooms is next due. A pass over thousands of them touches only those that are. */
public final class Timetable<R extends Timetable.Entry> {
    /** Timers of many rooms share one pass over them. */
    private static final long PASS_INTERVAL_NS = 2 * Timing.MS;

    private final Tender<R> tender;
    private final List<R> all = new ArrayList<>();
    private final LongList duesNs = new LongArrayList();
    private long dueNs = Long.MAX_VALUE;
    private long passedNs;

    /** A room, which is in one timetable. */
    public abstract static class Entry {
        int index;
    }

    public interface Tender<R> {
        /** Does what is due, and returns when the room is due next. It may remove the room. */
        long tend(R room, long wasDueNs, long nowNs);
    }

    public Timetable(Tender<R> tender) {
        this.tender = tender;
    }

    /** Do not change it. */
    public List<R> rooms() {
        return all;
    }

    /** The room is due at once. */
    public void add(R room) {
        room.index = all.size();
        all.add(room);
        duesNs.add(0);
        dueNs = 0;
    }

    public void remove(Entry room) {
        R last = all.removeLast();
        long lastDueNs = duesNs.removeLong(all.size());
        if (room.index < all.size()) {
            all.set(room.index, last);
            duesNs.set(room.index, lastDueNs);
            last.index = room.index;
        }
        room.index = -1;
    }

    /** Has the room tended by the given time. */
    public void wake(Entry room, long byNs) {
        duesNs.set(room.index, Math.min(duesNs.getLong(room.index), byNs));
        dueNs = Math.min(dueNs, byNs);
    }

    /** Has the room tended at the given time instead, unless it is due already. */
    public void putOff(Entry room, long untilNs, long nowNs) {
        if (duesNs.getLong(room.index) > nowNs) {
            duesNs.set(room.index, untilNs);
            dueNs = Math.min(dueNs, untilNs);
        }
    }

    /** Tends a room whether or not it is due, which may put its time off. */
    public void tendNow(R room, long nowNs) {
        long nextNs = tend(room, nowNs, nowNs);
        dueNs = Math.min(dueNs, nextNs);
    }

    /** As {@link #onTick}, but it also finds that the next time has been put off, unless it has only just made a pass. */
    public long onTickEarly(long nowNs) {
        if (nowNs >= passedNs + PASS_INTERVAL_NS) {
            dueNs = Math.min(dueNs, nowNs);
        }
        return onTick(nowNs);
    }

    public long onTick(long nowNs) {
        if (nowNs >= dueNs) {
            passedNs = nowNs;
            dueNs = Long.MAX_VALUE;
            for (int i = all.size() - 1; i >= 0; i--) {
                long roomDueNs = duesNs.getLong(i);
                roomDueNs = nowNs >= roomDueNs ? tend(all.get(i), roomDueNs, nowNs) : roomDueNs;
                dueNs = Math.min(dueNs, roomDueNs);
            }
            dueNs = Math.max(dueNs, nowNs + PASS_INTERVAL_NS);
        }
        return dueNs;
    }

    private long tend(R room, long wasDueNs, long nowNs) {
        long nextNs = tender.tend(room, wasDueNs, nowNs);
        int index = room.index;
        if (index >= 0) {
            duesNs.set(index, nextNs);
        }
        return nextNs;
    }
}
