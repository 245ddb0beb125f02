package com.stagecast.relay.raft;

import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Writes snapshots as they fall due. It has its own thread, so that a disk which hangs in one holds up no hand-over. */
final class Compaction implements Runnable {
    private static final long POLL_MS = 250;
    private static final long CAPTURE_LIMIT_MS = 1000;

    private final Setup setup;
    private final Engine engine;
    private final Replica replica;
    private final CountDownLatch stopped = new CountDownLatch(1);

    Compaction(Setup setup, Engine engine, Replica replica) {
        this.setup = setup;
        this.engine = engine;
        this.replica = replica;
    }

    @Override
    public void run() {
        try {
            while (!stopped.await(POLL_MS, TimeUnit.MILLISECONDS)) {

                if (engine.applier.wantsCompaction()) {
                    compact();
                }
            }
        } catch (IOException | InterruptedException | RuntimeException | Error e) {
            engine.fault.complete(e);
        }
    }

    /** Lets a snapshot that is being written finish, which an interrupt would not. */
    void stop() {
        stopped.countDown();
    }

    private void compact() throws IOException, InterruptedException {
        try {
            engine.applier.compact(replica.capture().get(CAPTURE_LIMIT_MS, TimeUnit.MILLISECONDS), engine.log());
        } catch (TimeoutException | ExecutionException | CancellationException busy) {
            setup.counters().get("log_snapshots_put_off_total").increment();
        }
    }
}
