package com.stagecast.relay.protocol.env;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The named numbers of a role. A name is snake case, ends in {@code _total} if it only rises (any other
 * is a gauge), and may have one label, as in {@code dropped_total:too_old}.
 */
public final class Counters {
    private final Map<String, Counter> byName = new ConcurrentHashMap<>();

    /** Look a counter up once, and keep it, where it is used for each frame. */
    public Counter get(String name) {
        return byName.computeIfAbsent(name, unused -> new Counter());
    }

    /** The counter of datagrams or frames that were dropped for this reason. */
    public Counter dropped(String reason) {
        return get("dropped_total:" + reason);
    }

    /** Ends a gauge whose label has lost its meaning. */
    public void remove(String name) {
        byName.remove(name);
    }

    /** May be called from any thread. */
    public SortedMap<String, Long> snapshot() {
        SortedMap<String, Long> values = new TreeMap<>();
        byName.forEach((name, counter) -> values.put(name, counter.value()));
        return values;
    }
}
