package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import java.net.UnknownHostException;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** Keeps a relay's doors up to date, on a thread that neither the application nor the audio waits for. */
final class Lookups {
    /** The platform caches answers, so this only bounds the threads. */
    private static final long AT_MOST_EVERY_NS = 2 * Timing.SECOND;

    private final Relay relay;
    private final Runnable wake;
    private @Nullable Thread running;
    private long allowedAtNs = Long.MIN_VALUE;
    private volatile boolean failureReported;

    Lookups(Relay relay, Runnable wake) {
        this.relay = relay;
        this.wake = wake;
    }

    /** Call it whenever the client asks a door: a client that needs none looks nothing up. */
    void refresh(long nowNs) {
        if (nowNs >= allowedAtNs && (running == null || !running.isAlive())) {
            allowedAtNs = nowNs + AT_MOST_EVERY_NS;
            running = new Thread(this::lookUp, "stagecast-names");
            running.setDaemon(true);
            running.start();
        }
    }

    private void lookUp() {
        try {
            relay.lookUp();
            wake.run();
        } catch (UnknownHostException e) {
            if (!failureReported) {
                failureReported = true;
                Logger.getLogger(Lookups.class.getName())
                        .warning("No name in the relay URL resolves; trying on: " + e.getMessage());
            }
        }
    }
}
