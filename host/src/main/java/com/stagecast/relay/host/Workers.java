package com.stagecast.relay.host;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The process's threads for costly work, such as key exchanges. */
final class Workers {
    private static final int MAX_QUEUED = 4096;

    /** Leaves half of the cores to audio. When the queue is full the caller does the work, which slows its intake. */
    static final Executor POOL = pool(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8));

    private Workers() {}

    private static Executor pool(int threads) {
        return new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_QUEUED),
                Thread.ofPlatform().name("worker-", 0).daemon().factory(),
                new ThreadPoolExecutor.CallerRunsPolicy());
    }
}
