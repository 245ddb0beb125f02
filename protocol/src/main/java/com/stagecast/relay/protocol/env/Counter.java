package com.stagecast.relay.protocol.env;

import java.util.concurrent.atomic.AtomicLong;

/** A number that one thread writes and any thread reads. */
public final class Counter {
    private final AtomicLong value = new AtomicLong();

    public void increment() {
        add(1);
    }

    public void add(long amount) {
        set(value.get() + amount);
    }

    public void set(long newValue) {
        value.lazySet(newValue);
    }

    public long value() {
        return value.get();
    }
}
