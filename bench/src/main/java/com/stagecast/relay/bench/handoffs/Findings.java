package com.stagecast.relay.bench.handoffs;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** What the checks have seen in the whole run, warm-up included. Any thread may add to it. */
final class Findings {
    private static final int MOST_PRINTED = 10;

    private final AtomicLong wrong = new AtomicLong();
    private final LongAdder silentHolders = new LongAdder();
    private final LongAdder played = new LongAdder();

    void onWrong(String what) {
        if (wrong.incrementAndGet() <= MOST_PRINTED) {
            System.err.println("Wrong: " + what);
        }
    }

    /** It has yet to speak under its grant when the run ends. Starved cores cause that, so it is a miss and no wrong answer. */
    void onSilentHolder() {
        silentHolders.increment();
    }

    long silentHolders() {
        return silentHolders.sum();
    }

    void onPlayed() {
        played.increment();
    }

    long wrong() {
        return wrong.get();
    }

    long played() {
        return played.sum();
    }
}
