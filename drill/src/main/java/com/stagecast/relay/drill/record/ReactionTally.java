package com.stagecast.relay.drill.record;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/** The reactions of one name in one room, by the tick in which they were sent or seen. */
public final class ReactionTally {
    public static final long TICK_NS = 100 * Timing.MS;

    public final NavigableMap<Long, Long> sent = new TreeMap<>();
    /** The part of those whose senders left at once, and so may not have delivered them. */
    public final NavigableMap<Long, Long> unsure = new TreeMap<>();
    /** Each total that was the highest so far. */
    public final SortedMap<Long, Finding> highest = new TreeMap<>();
    /** The lowest total with which a listener's stay ended. */
    public final SortedMap<Long, Finding> lowestAtEnd = new TreeMap<>();

    /** When a listener first changed servers, which may cost or hold up what it has just sent. */
    public long firstMoveNs = Long.MAX_VALUE;

    private transient long highestSoFar;

    public static long tickAt(long timeNs) {
        return Math.floorDiv(timeNs, TICK_NS);
    }

    void onTotal(long total, long nowNs, Who who) {
        if (total > highestSoFar) {
            highestSoFar = total;
            highest.put(tickAt(nowNs), new Finding(total, nowNs, who.toString()));
        }
    }

    void onEnd(long total, long nowNs, Who who) {
        Finding lowest = lowestAtEnd.get(tickAt(nowNs));
        if (lowest == null || total < lowest.value()) {
            lowestAtEnd.put(tickAt(nowNs), new Finding(total, nowNs, who.toString()));
        }
    }

    void add(ReactionTally other) {
        firstMoveNs = Math.min(firstMoveNs, other.firstMoveNs);
        other.sent.forEach((tick, count) -> sent.merge(tick, count, Long::sum));
        other.unsure.forEach((tick, count) -> unsure.merge(tick, count, Long::sum));
        other.highest.forEach((tick, seen) -> highest.merge(tick, seen, (a, b) -> a.value() >= b.value() ? a : b));
        other.lowestAtEnd.forEach(
                (tick, seen) -> lowestAtEnd.merge(tick, seen, (a, b) -> a.value() <= b.value() ? a : b));
    }
}
