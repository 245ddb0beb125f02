package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;

/** A look-up of names, of which one at a time is under way. */
final class Errand {
    /** The platform caches answers, so this only bounds the threads. */
    private static final long AT_MOST_EVERY_NS = 2 * Timing.SECOND;

    private final Network network;
    private final List<String> names;
    private final Runnable work;
    private volatile boolean running;
    private long allowedAtNs = Long.MIN_VALUE;

    Errand(Network network, List<String> names, Runnable work) {
        this.network = network;
        this.names = names;
        this.work = work;
    }

    void run(long nowNs) {
        if (nowNs >= allowedAtNs && !running) {
            allowedAtNs = nowNs + AT_MOST_EVERY_NS;
            running = true;
            network.lookUp(names, () -> {
                try {
                    work.run();
                } finally {
                    running = false;
                }
            });
        }
    }
}
