package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.log.Table;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which cells have a directory with records. Its empty members cannot know, and must begin no second one.
 */
public final class FoundedCells {
    private final Map<String, Boolean> known = new TreeMap<>();

    public boolean isUnfounded(String cell) {
        return !known.getOrDefault(cell, false);
    }

    void onFounded(String cell) {
        known.put(cell, true);
    }

    void onRemoved(String cell) {
        known.remove(cell);
    }

    Table<?> table() {
        return Table.ofMap(
                known,
                (out, row) -> out.text(row.getKey()).bool(row.getValue()),
                in -> Map.entry(in.text(), in.bool()));
    }
}
