package com.stagecast.relay.acceptance;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Finds the longest time for which no packet was decoded. Concealed sound thus counts as part of a gap. */
final class GapWatch {
    private final Thread thread;
    private long longestNs;

    GapWatch(LongSupplier playedNs) {
        thread = Thread.ofPlatform().daemon().start(() -> watch(playedNs));
    }

    long stopAndGetMs() throws InterruptedException {
        thread.interrupt();
        thread.join();
        return longestNs / 1_000_000;
    }

    private void watch(LongSupplier playedNs) {
        long seen = playedNs.getAsLong();
        long seenAtNs = System.nanoTime();
        while (!Thread.interrupted()) {
            LockSupport.parkNanos(2_000_000);
            long played = playedNs.getAsLong();
            long nowNs = System.nanoTime();
            longestNs = Math.max(longestNs, nowNs - seenAtNs);
            seenAtNs = played == seen ? seenAtNs : nowNs;
            seen = played;
        }
    }
}
