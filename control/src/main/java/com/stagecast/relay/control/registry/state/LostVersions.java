package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.log.Table;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The catalog versions that a restore has leapt over, and of which the records therefore know nothing. */
final class LostVersions {
    /** Neither end is lost. */
    private final NavigableMap<Long, Long> beforeByAfter = new TreeMap<>();

    void addBetween(long after, long before) {
        beforeByAfter.merge(after, before, Math::max);
    }

    boolean contains(long version) {
        Map.Entry<Long, Long> span = beforeByAfter.lowerEntry(version);
        return span != null && version < span.getValue();
    }

    boolean isEmpty() {
        return beforeByAfter.isEmpty();
    }

    void remove(long version) {
        if (contains(version)) {
            long after = beforeByAfter.lowerKey(version);
            beforeByAfter.put(version, beforeByAfter.put(after, version));
        }
    }

    Table<?> table() {
        return Table.ofMap(
                beforeByAfter,
                (out, row) -> out.varint(row.getKey()).varint(row.getValue()),
                in -> Map.entry(in.varint(), in.varint()));
    }
}
