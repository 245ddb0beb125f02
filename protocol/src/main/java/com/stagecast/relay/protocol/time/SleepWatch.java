package com.stagecast.relay.protocol.time;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;

/** Notices that the monotonic clock may have stood still, which shows as the wall clock jumping ahead of it. */
public final class SleepWatch {
    /** Above the wall clock's coarsest step and a short preemption between the two readings. */
    public static final long TOLERANCE_MS = 10;

    private final Env env;
    private long leadMs;

    public SleepWatch(Env env) {
        this.env = env;
        this.leadMs = lead();
    }

    /** Whether the device may have slept since the last call. A wall clock that is set forward looks the same. */
    public boolean mayHaveSlept() {
        long before = leadMs;
        leadMs = lead();
        return leadMs - before > TOLERANCE_MS;
    }

    private long lead() {
        return env.wallMs() - env.nowNs() / Timing.MS;
    }
}
