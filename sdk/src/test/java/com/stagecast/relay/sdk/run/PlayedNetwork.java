package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.env.Address;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A network without UDP, whose tunnels open when the test says so. */
final class PlayedNetwork implements Network {
    final List<Played> tunnels = new ArrayList<>();
    final List<String> lookedUp = new ArrayList<>();

    static final class Played extends Tunnel {
        int sent;

        Played(Plan plan) {
            super(plan);
        }

        void greet() throws IOException {
            onGreeting(new byte[0]);
        }

        @Override
        protected boolean send(byte[] datagram) {
            sent++;
            return true;
        }

        @Override
        protected void closeWhenSent() {
            close();
        }

        @Override
        protected void hangUp() {}
    }

    @Override
    public Tunnel open(Tunnel.Plan plan) {
        tunnels.add(new Played(plan));
        return tunnels.get(tunnels.size() - 1);
    }

    @Override
    public boolean transmit(Address to, byte[] datagram, int length) {
        return false;
    }

    @Override
    public void lookUp(List<String> names, Runnable work) {
        lookedUp.addAll(names);
    }

    @Override
    public void wake() {}

    @Override
    public void warn(Class<?> source, String text) {}
}
