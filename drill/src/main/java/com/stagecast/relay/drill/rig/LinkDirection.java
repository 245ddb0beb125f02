package com.stagecast.relay.drill.rig;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.random.RandomGenerator;

/** One direction of a client's link: which datagrams it loses, and when the others arrive. */
final class LinkDirection {
    /** Longer than the 20 ms between frames, or nothing would pass a datagram that is held back. */
    private static final long REORDER_MIN_NS = 22 * Timing.MS;

    private static final long REORDER_MAX_NS = 45 * Timing.MS;

    final Losses losses;

    private final LinkModel model;
    private final RandomGenerator random;
    private long lastDueNs = Long.MIN_VALUE;

    LinkDirection(LinkModel model, RandomGenerator random, long nowNs, Losses.Log log) {
        losses = Losses.of(model, random, nowNs, log);
        this.model = model;
        this.random = random;
    }

    boolean duplicates() {
        return happens(model.duplicate());
    }

    long dueNs(long leavesNs) {
        long jitterNs = model.jitterNs() == 0 ? 0 : random.nextLong(model.jitterNs());
        lastDueNs = Math.max(lastDueNs, leavesNs + model.rttNs() / 2 + jitterNs);
        return lastDueNs + (happens(model.reorder()) ? random.nextLong(REORDER_MIN_NS, REORDER_MAX_NS) : 0);
    }

    boolean happens(double chance) {
        return chance > 0 && random.nextDouble() < chance;
    }
}
