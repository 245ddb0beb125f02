package com.stagecast.relay.protocol.time;

import com.stagecast.relay.protocol.env.Env;

/** Random waits, from the calls that old versions of Android have too. */
public final class Jitter {
    private Jitter() {}

    /** From 0 up to, but not including, the bound. */
    public static long below(Env env, long boundNs) {
        return (long) (env.random().nextDouble() * boundNs);
    }
}
