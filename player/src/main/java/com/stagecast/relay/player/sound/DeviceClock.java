package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.wire.Timing;

/** The time of a sound device's blocks. Its calls come in bursts and its crystal drifts, so this counts samples and leans towards the clock. */
final class DeviceClock {
    private static final int SMOOTHING = 64;

    /** More than a device buffers, so it has stood still or lost sound. */
    private static final long BREAK_NS = 150 * Timing.MS;

    private static final int LEAD_MEMORY_BLOCKS = 256;

    private boolean started;
    private long leadNs;
    private long nextNs;

    boolean hasStoodStill(long nowNs) {
        return !started || Math.abs(nowNs - nextNs) >= BREAK_NS;
    }

    /** How far ahead of a block's time the device has lately asked for it, which is half of what it takes at once. */
    long leadNs() {
        return leadNs;
    }

    long startOf(int samples, long nowNs) {
        long startNs = hasStoodStill(nowNs) ? nowNs : nextNs + (nowNs - nextNs) / SMOOTHING;
        started = true;
        leadNs = Math.max(startNs - nowNs, leadNs - leadNs / LEAD_MEMORY_BLOCKS);
        nextNs = startNs + Pcm.nsOf(samples);
        return startNs;
    }
}
