package com.stagecast.relay.control.counts;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Each room's count, in the order of their last changes. {@link CountCopy} follows it from another node. */
public final class CountLog {
    /** With so many names, a page of the longest ids still fits a datagram. */
    public static final int MAX_UNACCOUNTED = 6;

    private static final int ROWS_PER_PAGE = 72;
    private static final int PAGES_AT_ONCE = 24;
    /** Well after a copy that missed the change has lapsed, and will start over. */
    private static final long FORGET_EMPTY_AFTER_NS = 30 * Timing.SECOND;

    private final long epoch;
    private final Long2IntMap unnumbered = new Long2IntLinkedOpenHashMap();
    private final NavigableMap<Long, CountMessage.Count> bySerial = new TreeMap<>();
    private final Long2LongMap serialByRoom = new Long2LongOpenHashMap();
    private final Deque<Emptied> emptied = new ArrayDeque<>();
    private long newest;
    private long forgotten;

    private record Emptied(long serial, long atNs) {}

    public CountLog(long epoch) {
        this.epoch = epoch;
    }

    /** A stampede calls this for each join, so it only notes the count. */
    public void set(long room, int listeners) {
        unnumbered.put(room, listeners);
    }

    /** The caller has done what the question's {@code confirms} asks for. */
    public void answer(Link to, CountMessage.Ask ask, List<String> unaccounted, long nowNs) {
        number(nowNs);
        long since = ask.epoch() == epoch ? Math.min(ask.since(), newest) : 0;
        Iterator<Map.Entry<Long, CountMessage.Count>> rest =
                bySerial.tailMap(since, false).entrySet().iterator();
        long last = since;
        for (int page = 0; page == 0 || (page < PAGES_AT_ONCE && rest.hasNext()); page++) {
            long from = last;
            List<CountMessage.Count> counts = new ArrayList<>();
            while (counts.size() < ROWS_PER_PAGE && rest.hasNext()) {
                Map.Entry<Long, CountMessage.Count> row = rest.next();
                counts.add(row.getValue());
                last = row.getKey();
            }
            last = rest.hasNext() ? last : newest;
            to.send(new CountMessage.Page(
                            epoch, from, last, newest, forgotten, ask.askedNs(), ask.confirms(), unaccounted, counts)
                    .write());
        }
    }

    /** Without this, ended rooms would never be forgotten while nobody asks. */
    public void onRound(long nowNs) {
        if (unnumbered.size() > ROWS_PER_PAGE) {
            number(nowNs);
        }
    }

    private void number(long nowNs) {
        for (Long2IntMap.Entry change : unnumbered.long2IntEntrySet()) {
            bySerial.remove(serialByRoom.put(change.getLongKey(), ++newest));
            bySerial.put(newest, new CountMessage.Count(change.getLongKey(), change.getIntValue()));
            if (change.getIntValue() == 0) {
                emptied.addLast(new Emptied(newest, nowNs));
            }
        }
        unnumbered.clear();
        while (!emptied.isEmpty() && nowNs - emptied.getFirst().atNs >= FORGET_EMPTY_AFTER_NS) {
            forgotten = emptied.removeFirst().serial;
            CountMessage.Count stillEmpty = bySerial.remove(forgotten);
            if (stillEmpty != null) {
                serialByRoom.remove(stillEmpty.room());
            }
        }
    }
}
