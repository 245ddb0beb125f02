package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.log.Table;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which cells have a directory with records. Its empty members cannot know, and must begin no second one. Only a registry that
 * has seen the cluster's whole life knows it of every cell. Any other knows it of those that it has removed.
 */
public final class FoundedCells {
    private final Map<String, Boolean> known = new TreeMap<>();
    private boolean knowsAll;

    public boolean isUnfounded(String cell) {
        return !known.getOrDefault(cell, !knowsAll);
    }

    void onNewCluster() {
        knowsAll = true;
    }

    void onFounded(String cell) {
        known.put(cell, true);
    }

    void onRemoved(String cell) {
        known.put(cell, false);
    }

    /** The records that were lost may have said anything. */
    void forget() {
        known.clear();
        knowsAll = false;
    }

    Table<?> table() {
        return Table.ofMap(
                known,
                (out, row) -> out.text(row.getKey()).bool(row.getValue()),
                in -> Map.entry(in.text(), in.bool()));
    }

    Table<?> knowsAllTable() {
        return Table.ofNumber(() -> knowsAll ? 1 : 0, stored -> knowsAll = stored != 0);
    }
}
