package com.stagecast.relay.sim;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.Collections;
import java.util.Iterator;

/** The core that one simulated thread runs on. Work puts the thread ahead of the world, which then catches up. */
final class Core {
    /** As a real thread's load is measured. */
    private static final long WINDOW_NS = 120 * Timing.MS;

    private static final Stall NEVER = new Stall(Long.MAX_VALUE, Long.MAX_VALUE);

    private final World world;
    private long freeNs;
    private long windowStartNs;
    private long spentNs;
    private double load;
    private Iterator<Stall> stalls = Collections.emptyIterator();
    private Stall stall = NEVER; // the present one, or else the next

    Core(World world) {
        this.world = world;
        windowStartNs = world.nowNs();
    }

    /** It runs nothing in these times of the world, in place of any that it was given before. */
    void setStalls(Iterator<Stall> inOrder) {
        freeNs = runsAtNs();
        stalls = inOrder;
        nextStall();
    }

    /** A stall in the middle of the work counts as load, as it does on a real thread, which only knows that it was awake. */
    void spend(long costNs) {
        measure();
        long startNs = runsAtNs();
        freeNs = startNs + costNs;
        for (; stall.fromNs() <= freeNs; nextStall()) {
            freeNs += stall.toNs() - stall.fromNs();
        }
        spentNs += freeNs - startNs;
    }

    /** How long it is until the work so far is done, and it can do more. */
    long aheadNs() {
        return runsAtNs() - world.nowNs();
    }

    private long runsAtNs() {
        for (; stall.fromNs() <= Math.max(freeNs, world.nowNs()); nextStall()) {
            freeNs = Math.max(freeNs, stall.toNs());
        }
        return Math.max(freeNs, world.nowNs());
    }

    private void nextStall() {
        stall = stalls.hasNext() ? stalls.next() : NEVER;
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
