package com.stagecast.relay.sdk.run;

import com.stagecast.relay.sdk.Relay;
import java.net.UnknownHostException;
import java.util.logging.Logger;

/** Keeps a relay's doors up to date, on a thread that neither the application nor the audio waits for. */
final class Lookups {

    private final Relay relay;
    private final Runnable wake;
    private final Errand errand = new Errand("stagecast-names", this::lookUp);
    private volatile boolean failureReported;

    Lookups(Relay relay, Runnable wake) {
        this.relay = relay;
        this.wake = wake;
    }

    /** Call it whenever the client asks a door: a client that needs none looks nothing up. */
    void refresh(long nowNs) {
        errand.run(nowNs);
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
