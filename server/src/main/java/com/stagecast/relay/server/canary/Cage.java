package com.stagecast.relay.server.canary;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import java.util.Random;
import java.util.Set;

/** The world as the canary's SDK sees it: only its own cell's servers exist, and its drops are not the node's. */
record Cage(Env outside, Set<Address> servers, Counters counters) implements Env {
    @Override
    public void send(Address to, byte[] datagram, int length) {
        if (servers.contains(to)) {
            outside.send(to, datagram, length);
        }
    }

    @Override
    public long nowNs() {
        return outside.nowNs();
    }

    @Override
    public long wallMs() {
        return outside.wallMs();
    }

    @Override
    public Random random() {
        return outside.random();
    }

    @Override
    public void post(Runnable task) {
        outside.post(task);
    }
}
