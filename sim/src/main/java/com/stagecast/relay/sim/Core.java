package com.stagecast.relay.sim;

import com.stagecast.relay.protocol.wire.Timing;

/** The core that one simulated thread runs on. Work puts the thread ahead of the world, which then catches up. */
final class Core {
    /** As a real thread's load is measured. */
    private static final long WINDOW_NS = 120 * Timing.MS;

    private final World world;
    private long freeNs;
    private long windowStartNs;
    private long spentNs;
    private double load;

    Core(World world) {
        this.world = world;
        windowStartNs = world.nowNs();
    }

    void spend(long costNs) {
        measure();
        freeNs = Math.max(freeNs, world.nowNs()) + costNs;
        spentNs += costNs;
    }

    /** How long it is until the work so far is done. */
    long aheadNs() {
        return Math.max(0, freeNs - world.nowNs());
    }

    /** The share of the last window for which it had work. */
    double load() {
        measure();
        return load;
    }

    private void measure() {
        long nowNs = Math.max(freeNs, world.nowNs());
        if (nowNs - windowStartNs >= WINDOW_NS) {
            load = (double) spentNs / (nowNs - windowStartNs);
            windowStartNs = nowNs;
            spentNs = 0;
        }
    }
}
