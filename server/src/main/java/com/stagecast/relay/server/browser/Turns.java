package com.stagecast.relay.server.browser;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Lets one thread's new connections begin one after another. Each costs it about a millisecond, so a crowd that began at once would
 * keep it from the sockets that are open, as separate browsers would not.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a turn is never called off
final class Turns {
    private static final long APART_US = 1000;

    private final EventLoop thread;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private boolean isResting;

    Turns(EventLoop thread) {
        this.thread = thread;
    }

    /** Call it on that thread. */
    void add(Runnable opening) {
        waiting.add(opening);
        if (!isResting) {
            next();
        }
    }

    private void next() {
        isResting = !waiting.isEmpty();
        if (isResting) {
            thread.schedule(this::next, APART_US, TimeUnit.MICROSECONDS);
            waiting.remove().run();
        }
    }
}
