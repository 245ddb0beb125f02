package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Timing;

/**
 * Marks a pending floor whose last holder talks on, up to a deadline that the brokers promise.
 *
 * @param fence the catalog version that announced the hand-off
 * @param opensAfterNs 0 until the deadline is fixed; then how long after reading this a broker may admit the successor
 * @param cueAtMs 0, or the time on the cluster's clock at which the floor should change. Fencing does not depend on it
 */
public record Notice(long fence, long opensAfterNs, long cueAtMs) {
    public static final Notice NONE = new Notice(0, 0, 0);
    public static final long MAX_CUE_MS = 5000;

    public Notice(long fence, long opensAfterNs) {
        this(fence, opensAfterNs, 0);
    }

    public boolean isGiven() {
        return fence != 0;
    }

    public boolean isScheduled() {
        return opensAfterNs != 0;
    }

    /** Whether it is the notice of this version, and its deadline has yet to be fixed. */
    public boolean isOpen(long version) {
        return fence == version && !isScheduled();
    }

    public boolean isCued() {
        return cueAtMs != 0;
    }

    /** 0 if there is no cue, or its time has come. A time that no call could have named means a wrong clock, and is not waited for. */
    public long untilCueNs(long nowMs) {
        long leftMs = cueAtMs - nowMs;
        return leftMs > 0 && leftMs <= 2 * MAX_CUE_MS ? leftMs * Timing.MS : 0;
    }

    public Notice openingAfter(long waitNs) {
        return new Notice(fence, waitNs, cueAtMs);
    }

    public Notice cuedAt(long atMs) {
        return new Notice(fence, opensAfterNs, atMs);
    }
}
