package com.stagecast.relay.host.http;

import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeSet;

/** How much memory each connection holds, by where it comes from, and which gives way when the sum is too much. */
final class Holdings<C> {
    private final Map<String, Origin> origins = new HashMap<>();
    private final SequencedMap<C, Holding> oldestFirst = new LinkedHashMap<>();
    private final TreeSet<Origin> byBytes = new TreeSet<>(
            Comparator.<Origin>comparingLong(origin -> origin.bytes).thenComparing(origin -> origin.prefix));
    private long totalBytes;

    private final class Origin {
        final String prefix;
        final SequencedSet<C> oldestFirst = new LinkedHashSet<>();
        long bytes;

        Origin(String prefix) {
            this.prefix = prefix;
        }
    }

    private final class Holding {
        final Origin origin;
        final long sinceNs;
        long bytes;

        Holding(Origin origin, long sinceNs) {
            this.origin = origin;
            this.sinceNs = sinceNs;
        }
    }

    long totalBytes() {
        return totalBytes;
    }

    /** A connection's age counts from the first call since it was last removed. */
    void set(C connection, InetAddress from, long bytes, long nowNs) {
        Holding holding = oldestFirst.computeIfAbsent(
                connection, _ -> new Holding(origins.computeIfAbsent(Strangers.prefixOf(from), Origin::new), nowNs));
        holding.origin.oldestFirst.add(connection);
        resize(holding, bytes);
    }

    void remove(C connection) {
        Holding holding = oldestFirst.remove(connection);
        if (holding != null) {
            holding.origin.oldestFirst.remove(connection);
            resize(holding, 0);
        }
    }

    /** The oldest of all if it has had its time, and otherwise the oldest of the address that holds the most. */
    C whoGivesWay(long nowNs) {
        Map.Entry<C, Holding> oldest = oldestFirst.firstEntry();
        return nowNs - oldest.getValue().sinceNs > Strangers.GRACE_NS
                ? oldest.getKey()
                : byBytes.last().oldestFirst.getFirst();
    }

    private void resize(Holding holding, long bytes) {
        Origin origin = holding.origin;
        byBytes.remove(origin);
        origin.bytes += bytes - holding.bytes;
        totalBytes += bytes - holding.bytes;
        holding.bytes = bytes;
        if (origin.oldestFirst.isEmpty()) {
            origins.remove(origin.prefix);
        } else {
            byBytes.add(origin);
        }
    }
}
