package com.stagecast.relay.server.node;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A thread for writes that a node can do without. A disk that hangs holds up nothing else, and a stop only for a moment. */
final class Scribe implements AutoCloseable {
    private static final long LAST_WRITES_MS = 3000;

    final ScheduledExecutorService thread;

    Scribe(String name) {
        thread = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }

    @Override
    public void close() {
        thread.shutdown();
        try {
            var _ = thread.awaitTermination(LAST_WRITES_MS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
