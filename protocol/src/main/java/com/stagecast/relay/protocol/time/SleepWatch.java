package com.stagecast.relay.protocol.time;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.function.LongSupplier;

/** Notices that the monotonic clock may have stood still, which shows as the wall clock jumping ahead of it. */
public final class SleepWatch {
    /** Above the wall clock's coarsest step. */
    public static final long TOLERANCE_MS = 10;

    private static final int MOST_TRIES = 3;

    private final LongSupplier monotonicNs;
    private final LongSupplier wallClockMs;
    private long leadMs;

    public SleepWatch(Env env) {
        this(env::nowNs, env::wallMs);
    }

    public SleepWatch(LongSupplier monotonicNs, LongSupplier wallClockMs) {
        this.monotonicNs = monotonicNs;
        this.wallClockMs = wallClockMs;
        this.leadMs = lead();
    }

    /** Whether the device may have slept since the last call. A wall clock that is set forward looks the same. */
    public boolean mayHaveSlept() {
        return sleptNs() > 0;
    }

    /** The same, with the length of that sleep, or 0. */
    public long sleptNs() {
        long stepMs = stepMs();
        return stepMs > TOLERANCE_MS ? stepMs * Timing.MS : 0;
    }

    /** Whether the wall clock has been set, in either direction, since the last call. */
    public boolean hasStepped() {
        return Math.abs(stepMs()) > TOLERANCE_MS;
    }

    private long stepMs() {
        long before = leadMs;
        leadMs = lead();
        return leadMs - before;
    }

    /** A thread that loses its core between the two clocks reads too small a lead, and would take the next for a sleep. */
    private long lead() {
        long beforeNs = monotonicNs.getAsLong();
        for (int tries = 1; ; tries++) {
            long wallMs = wallClockMs.getAsLong();
            long afterNs = monotonicNs.getAsLong();
            if (afterNs - beforeNs <= Timing.MS || tries == MOST_TRIES) {
                return wallMs - afterNs / Timing.MS;
            }
            beforeNs = afterNs;
        }
    }
}
