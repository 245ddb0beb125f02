package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.wire.Timing;

/**
 * The time of a sound device's blocks. Its calls come in bursts and its crystal drifts, so this counts samples, and keeps to the
 * earliest of the calls. The other blocks of a burst are then handled after their time, and none before it.
 */
final class DeviceClock {
    /** A device that is this much later than usual has stood still or lost sound. */
    private static final long BREAK_NS = 150 * Timing.MS;

    /** Longer than any burst, so that each window has a burst's first and last call. */
    private static final int WINDOW = Pcm.samplesIn(Timing.MAX_AGE_NS);

    private boolean started;
    private long nextNs;
    private long usualLagNs;
    private int samplesInWindow;
    private long leastLagNs = Long.MAX_VALUE;
    private long mostLagNs;
    private long mostLagBeforeNs;

    boolean hasStoodStill(long nowNs) {
        return !started || nowNs - nextNs >= usualLagNs + BREAK_NS;
    }

    /** How long after its time the first block of a burst is handled, which is what the device takes at once. */
    long lagNs() {
        return usualLagNs;
    }

    /** The times that it is given jump ahead by this much. Returns about when the next block starts. */
    long skip(long ns) {
        nextNs += ns;
        return nextNs;
    }

    long startOf(int samples, long nowNs) {
        long startNs = hasStoodStill(nowNs) ? nowNs : Math.min(nowNs, nextNs);
        if (started && nowNs - nextNs < Timing.MAX_AGE_NS) {
            mostLagNs = Math.max(mostLagNs, nowNs - nextNs);
        }
        leastLagNs = Math.min(leastLagNs, nowNs - startNs);
        started = true;
        nextNs = startNs + Pcm.nsOf(samples);
        samplesInWindow += samples;
        if (samplesInWindow >= WINDOW) {
            endWindow();
        }
        return startNs;
    }

    /** A lag that every call had is drift. One that two windows in a row had is the device's habit, and no stall. */
    private void endWindow() {
        nextNs += leastLagNs;
        usualLagNs = Math.min(mostLagNs, mostLagBeforeNs);
        mostLagBeforeNs = mostLagNs;
        mostLagNs = 0;
        leastLagNs = Long.MAX_VALUE;
        samplesInWindow = 0;
    }
}
