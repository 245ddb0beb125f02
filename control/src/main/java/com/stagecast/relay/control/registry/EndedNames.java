package com.stagecast.relay.control.registry;

import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The names of rooms that have just ended. A cell that was cut off at that moment knows nothing of it, and seats listeners
 * in the old room until it misses its feed.
 */
final class EndedNames {
    /** A broker that missed the end too loses its lease, and a cell then takes about 600 ms to miss it. */
    private static final long IN_DOUBT_NS = Timing.BROKER_LEASE_NS + 600 * Timing.MS;

    private final Env env;
    private final SequencedMap<String, Long> untilNs = new LinkedHashMap<>();

    EndedNames(Env env, CatalogFeed feed) {
        this.env = env;
        feed.watch(change -> {
            if (change.entry() instanceof Entry.Removal(Entry.Removal.Kind kind, String name)
                    && kind == Entry.Removal.Kind.ROOM) {
                onEnded(name);
            }
        });
    }

    /** Whether a cell may still take this name for the room that had it before. */
    boolean isInDoubt(String name) {
        return env.nowNs() < untilNs.getOrDefault(name, Long.MIN_VALUE);
    }

    private void onEnded(String name) {
        while (!untilNs.isEmpty() && !isInDoubt(untilNs.firstEntry().getKey())) {
            untilNs.pollFirstEntry();
        }
        untilNs.putLast(name, env.nowNs() + IN_DOUBT_NS);
    }
}
