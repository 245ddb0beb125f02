package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.log.ReplicatedState.Snapshot;
import com.stagecast.relay.protocol.wire.Reader;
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

    Snapshot snapshot() {
        boolean all = knowsAll;
        Map<String, Boolean> copy = new TreeMap<>(known);
        return Snapshot.of(out -> out.bool(all)
                .list(copy.entrySet(), (to, each) -> to.text(each.getKey()).bool(each.getValue())));
    }

    /** Older snapshots end before it. */
    void restore(Reader in) {
        forget();
        if (in.remaining() > 0) {
            knowsAll = in.bool();
            for (int left = in.count(); left > 0; left--) {
                known.put(in.text(), in.bool());
            }
        }
    }
}
