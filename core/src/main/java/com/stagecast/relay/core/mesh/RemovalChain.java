package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Catalog;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Keeps frames from overtaking the removal of a listener. Frames name the last removal that their sender had, and each
 * {@linkplain UrgentRemovals urgent removal} names the one before it. So a role can tell that it has them all, also while its
 * catalog is behind.
 */
public final class RemovalChain {
    private final Catalog catalog;
    /** The versions of removals that came before an earlier one, each with the version that it follows. */
    private final NavigableMap<Long, Long> early = new TreeMap<>();

    private volatile long last;

    RemovalChain(Catalog catalog) {
        this.catalog = catalog;
    }

    /** The version up to which the receiver of a frame from this role must have every removal. Any thread may ask. */
    public long last() {
        return last;
    }

    /** Whether this role has every removal up to that version. */
    public boolean reaches(long version) {
        linkEarly();
        return isWholeUpTo(version);
    }

    /** For a removal, or a copy with any new ones, that the catalog has just taken. */
    void onTaken() {
        last = Math.max(last, catalog.version());
    }

    /** Says whether this was news. */
    boolean onUrgent(long version, long previous) {
        if (isWholeUpTo(version) || early.getOrDefault(version, Long.MAX_VALUE) <= previous) {
            return false;
        }
        early.put(version, previous);
        linkEarly();
        return true;
    }

    void linkEarly() {
        while (!early.isEmpty() && isWholeUpTo(early.firstEntry().getValue())) {
            last = Math.max(last, early.pollFirstEntry().getKey());
        }
    }

    private boolean isWholeUpTo(long version) {
        return version <= Math.max(last, catalog.version());
    }
}
