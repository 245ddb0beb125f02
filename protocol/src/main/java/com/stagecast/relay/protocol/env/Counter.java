package com.stagecast.relay.protocol.env;

import java.util.concurrent.atomic.LongAdder;

/** A number that any thread may add to, and read. */
public final class Counter {
    private final LongAdder added = new LongAdder(); // A role's threads add to it for each datagram.
    private volatile long base;

    public void increment() {
        add(1);
    }

    public void add(long amount) {
        added.add(amount);
    }

    public void set(long newValue) {
        base = newValue - added.sum();
    }

    public long value() {
        return base + added.sum();
    }
}
