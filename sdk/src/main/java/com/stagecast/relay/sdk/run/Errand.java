package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** A look-up of names, of which one at a time is under way. */
final class Errand {
    private static final long AT_MOST_EVERY_NS = 2 * Timing.SECOND;

    private final Network network;
    private final List<String> names;
    private final Runnable work;
    private AtomicBoolean running = new AtomicBoolean();
    private long allowedAtNs = Long.MIN_VALUE;

    Errand(Network network, List<String> names, Runnable work) {
        this.network = network;
        this.names = names;
        this.work = work;
    }

    void run(long nowNs) {
        if (nowNs >= allowedAtNs && !running.getAndSet(true)) {
            allowedAtNs = nowNs + AT_MOST_EVERY_NS;
            AtomicBoolean thisOne = running;
            network.lookUp(names, () -> {
                try {
                    work.run();
                } finally {
                    thisOne.set(false);
                }
            });
        }
    }

    /** The next waits neither for its turn nor for one that hangs on the old network. */
    void onNewNetwork() {
        running = new AtomicBoolean();
        allowedAtNs = Long.MIN_VALUE;
    }
}
