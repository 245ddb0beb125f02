package com.stagecast.relay.clib.standin;

/** The core has one thread at a time. */
public final class LongAdder {
    private long sum;

    public void add(long amount) {
        sum += amount;
    }

    public long sum() {
        return sum;
    }
}
