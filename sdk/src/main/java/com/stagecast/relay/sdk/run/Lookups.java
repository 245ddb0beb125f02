package com.stagecast.relay.sdk.run;

import com.stagecast.relay.sdk.Relay;
import java.net.UnknownHostException;

/** Keeps a relay's doors up to date, and keeps neither the application nor the audio waiting. */
final class Lookups {
    private final Relay relay;
    private final Network network;
    private final Errand errand;
    private volatile boolean failureReported;

    Lookups(Relay relay, Network network) {
        this.relay = relay;
        this.network = network;
        errand = new Errand(network, relay.hosts(), this::lookUp);
    }

    /** Call it whenever the client asks a door: a client that needs none looks nothing up. */
    void refresh(long nowNs) {
        errand.run(nowNs);
    }

    void onNewNetwork() {
        errand.onNewNetwork();
    }

    private void lookUp() {
        try {
            relay.lookUp();
            network.wake();
        } catch (UnknownHostException e) {
            if (!failureReported) {
                failureReported = true;
                network.warn(Lookups.class, "No name in the relay URL resolves; trying on: " + e.getMessage());
            }
        }
    }
}
