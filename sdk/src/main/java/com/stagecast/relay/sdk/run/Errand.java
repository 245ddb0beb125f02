package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/** A look-up that blocks, and so runs on a thread of its own, one at a time. */
final class Errand {
    /** The platform caches answers, so this only bounds the threads. */
    private static final long AT_MOST_EVERY_NS = 2 * Timing.SECOND;

    private final String name;
    private final Runnable work;
    private @Nullable Thread running;
    private long allowedAtNs = Long.MIN_VALUE;

    Errand(String name, Runnable work) {
        this.name = name;
        this.work = work;
    }

    void run(long nowNs) {
        if (nowNs >= allowedAtNs && (running == null || !running.isAlive())) {
            allowedAtNs = nowNs + AT_MOST_EVERY_NS;
            running = new Thread(work, name);
            running.setDaemon(true);
            running.start();
        }
    }
}
