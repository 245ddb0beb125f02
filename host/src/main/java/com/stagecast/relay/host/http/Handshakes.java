package com.stagecast.relay.host.http;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads that sign and exchange keys for one port's TLS, which would otherwise hold up its sockets' audio. */
final class Handshakes implements Executor {
    /** For each thread, about half a second's work. With a longer queue, clients give up before their turn, and all of it is wasted. */
    private static final int MAX_WAITING = 128;

    private final ThreadPoolExecutor pool;

    Handshakes(int threads) {
        pool = new ThreadPoolExecutor(
                threads,
                threads,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("tls", true));
        pool.allowCoreThreadTimeOut(true);
    }

    /** Whether a new connection should be closed before it costs anything. */
    boolean isFull() {
        return pool.getQueue().size() >= MAX_WAITING * pool.getMaximumPoolSize();
    }

    @Override
    public void execute(Runnable step) {
        pool.execute(step);
    }
}
