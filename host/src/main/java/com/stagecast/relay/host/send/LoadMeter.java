package com.stagecast.relay.host.send;

import com.stagecast.relay.host.linux.BootClock;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * The share of recent time that one thread spent awake. It goes by the clock, so a thread that waits for a core counts
 * as busy: its work is just as late.
 */
public final class LoadMeter {
    /** Six frames, and so two whole rounds at any bundling. */
    public static final long WINDOW_NS = 120 * Timing.MS;

    private long windowStartNs = BootClock.nowNs();
    private long sleptNs;
    private volatile double load;

    public void slept(long durationNs) {
        sleptNs += durationNs;
    }

    /** Returns whether a window has ended. The thread must call it about once a window, even when idle. */
    public boolean update(long nowNs) {
        long elapsedNs = nowNs - windowStartNs;
        if (elapsedNs < WINDOW_NS) {
            return false;
        }
        load = Math.max(0, 1 - (double) sleptNs / elapsedNs);
        windowStartNs = nowNs;
        sleptNs = 0;
        return true;
    }

    /** For any thread. */
    public double load() {
        return load;
    }
}
