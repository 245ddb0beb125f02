package com.stagecast.relay.player;

import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The thread that waits for a sound device. */
final class DeviceThread {
    /** A device that hangs must not hang its player. */
    private static final long LONGEST_STOP_MS = 1000;

    private final Thread thread;
    private volatile boolean running = true;

    interface Work {
        void runWhile(BooleanSupplier running) throws IOException;
    }

    DeviceThread(String name, Work work, Consumer<Exception> onFailure) {
        thread = new Thread(() -> run(work, onFailure), name);
        thread.setDaemon(true);
        thread.start();
    }

    void stop() {
        running = false;
        try {
            thread.join(LONGEST_STOP_MS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void run(Work work, Consumer<Exception> onFailure) {
        try {
            work.runWhile(() -> running);
        } catch (Exception | Error e) {
            if (running) {
                onFailure.accept(Control.asException(e));
            }
        }
    }
}
