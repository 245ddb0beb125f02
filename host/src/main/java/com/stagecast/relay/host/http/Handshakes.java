package com.stagecast.relay.host.http;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.FairQueue;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads that sign and exchange keys for one port's TLS, which would otherwise hold up its sockets' audio. */
final class Handshakes {
    private final FairQueue<Runnable> waiting = new FairQueue<>();
    private final ThreadPoolExecutor pool;
    private final int mostWaiting;

    Handshakes(int threads, Stack stack, Runnable onEachThread) {
        mostWaiting = threads * stack.mostWaitingHandshakes();
        ThreadFactory named = new DefaultThreadFactory("tls", true);
        pool = new ThreadPoolExecutor(
                threads,
                threads,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                work -> named.newThread(() -> {
                    onEachThread.run();
                    work.run();
                }));
        pool.allowCoreThreadTimeOut(true);
    }

    /**
     * Whether a new connection should be closed before it costs anything. With a longer queue, clients give up before
     * their turn, and all of it is wasted.
     */
    boolean isFullFor(Address host) {
        return waiting.aheadOf(host) >= mostWaiting;
    }

    Executor of(Address host) {
        return step -> {
            waiting.add(host, step);
            pool.execute(() -> waiting.next().run());
        };
    }
}
