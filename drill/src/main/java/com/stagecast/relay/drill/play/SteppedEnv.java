package com.stagecast.relay.drill.play;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import java.util.Random;
import java.util.function.LongSupplier;

/** A device whose wall clock a fault can step. */
record SteppedEnv(Env device, LongSupplier stepMs) implements Env {
    @Override
    public long wallMs() {
        return device.wallMs() + stepMs.getAsLong();
    }

    @Override
    public long nowNs() {
        return device.nowNs();
    }

    @Override
    public Random random() {
        return device.random();
    }

    @Override
    public void send(Address to, byte[] datagram, int length) {
        device.send(to, datagram, length);
    }

    @Override
    public void post(Runnable task) {
        device.post(task);
    }

    @Override
    public Counters counters() {
        return device.counters();
    }
}
