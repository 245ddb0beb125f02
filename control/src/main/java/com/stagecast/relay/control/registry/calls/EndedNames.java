package com.stagecast.relay.control.registry.calls;

import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * The names of ended rooms that a cell may still know. One that was cut off at that moment seats listeners in the old room
 * until it misses its feed, and that goes on for as long as a broker that missed the end too gets leases.
 */
public final class EndedNames {
    /** About how long a cell takes to miss its feed. */
    private static final long MISSED_AFTER_NS = 600 * Timing.MS;

    private static final long IN_DOUBT_NS = Timing.BROKER_LEASE_NS + MISSED_AFTER_NS;

    /** Only a lane whose voters stay away lets them pile up. */
    private static final int MAX_UNCONFIRMED = 100_000;

    private final Env env;
    private final RegistryState state;
    private final SequencedMap<String, End> unconfirmed = new LinkedHashMap<>();
    private final SequencedMap<String, Long> untilNs = new LinkedHashMap<>();
    private boolean skippedEnds;

    /** An end that new leases may still lack, and a catalog version that has it. */
    private record End(long version, long seenNs) {}

    public EndedNames(Env env, CatalogFeed feed, RegistryState state) {
        this.env = env;
        this.state = state;
        feed.watch(change -> {
            skippedEnds |= change.entry() == null;
            if (change.entry() instanceof Entry.Removal(Entry.Removal.Kind kind, String name)
                    && kind == Entry.Removal.Kind.ROOM) {
                onEnded(name);
            }
        });
    }

    /** Whether a cell may still take this name for the room that had it before. */
    boolean isInDoubt(String name) {
        return isUnconfirmed(name) || env.nowNs() < untilNs.getOrDefault(name, Long.MIN_VALUE);
    }

    /** Whether that is so with no end in sight. */
    boolean isUnconfirmed(String name) {
        recallSkippedEnds();
        return unconfirmed.containsKey(name);
    }

    /** No lease from now on is below the given version. */
    public void onProgress(LongSupplier blockedBelow) {
        recallSkippedEnds();
        long version = unconfirmed.isEmpty() ? 0 : blockedBelow.getAsLong();
        for (Map.Entry<String, End> oldest = unconfirmed.firstEntry();
                oldest != null && oldest.getValue().version() <= version;
                oldest = unconfirmed.firstEntry()) {
            confirm(oldest.getKey(), env.nowNs() + IN_DOUBT_NS);
        }
    }

    /** No broker carries anything without this version. */
    void onBrokersReached(String name, long version) {
        End end = unconfirmed.get(name);
        if (end != null && end.version() <= version) {
            confirm(name, Math.max(end.seenNs() + IN_DOUBT_NS, env.nowNs() + MISSED_AFTER_NS));
        }
    }

    private void confirm(String name, long doubtEndsNs) {
        while (!untilNs.isEmpty() && env.nowNs() >= untilNs.firstEntry().getValue()) {
            untilNs.pollFirstEntry();
        }
        unconfirmed.remove(name);
        untilNs.putLast(name, doubtEndsNs);
    }

    private void onEnded(String name) {
        unconfirmed.putLast(name, new End(state.catalog().version(), env.nowNs()));
        if (unconfirmed.size() > MAX_UNCONFIRMED) {
            unconfirmed.pollFirstEntry();
        }
    }

    /** Not as the catalog is replaced, since a snapshot's events are read after it. */
    private void recallSkippedEnds() {
        if (skippedEnds) {
            skippedEnds = false;
            state.events().endedRooms().forEach(this::onEnded);
        }
    }
}
