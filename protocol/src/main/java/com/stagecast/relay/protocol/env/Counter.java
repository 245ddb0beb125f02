package com.stagecast.relay.protocol.env;

import java.util.concurrent.atomic.AtomicLong;

/** A number that any thread may add to, and read. */
public final class Counter {
    private final AtomicLong value = new AtomicLong();

    public void increment() {
        add(1);
    }

    public void add(long amount) {
        value.addAndGet(amount);
    }

    public void set(long newValue) {
        value.lazySet(newValue);
    }

    public long value() {
        return value.get();
    }
}
