package com.stagecast.relay.host.http;

import com.stagecast.relay.protocol.env.Address;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that sign and exchange keys for one port's TLS, which would otherwise hold up its sockets' audio. Hosts
 * take turns, so one that asks for many waits only behind itself.
 */
final class Handshakes {
    private final SequencedMap<Address, Queue<Runnable>> inTurn = new LinkedHashMap<>();
    private final ThreadPoolExecutor pool;
    private final int mostWaiting;
    private int waiting;

    Handshakes(int threads, Stack stack) {
        mostWaiting = threads * stack.mostWaitingHandshakes();
        pool = new ThreadPoolExecutor(
                threads,
                threads,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("tls", true));
        pool.allowCoreThreadTimeOut(true);
    }

    /**
     * Whether a new connection should be closed before it costs anything. With a longer queue, clients give up before
     * their turn, and all of it is wasted.
     */
    synchronized boolean isFullFor(Address host) {
        Queue<Runnable> own = inTurn.get(host);
        long rounds = 1 + (own == null ? 0 : own.size());
        return Math.min(waiting, rounds * inTurn.size()) >= mostWaiting;
    }

    Executor of(Address host) {
        return step -> {
            add(host, step);
            pool.execute(() -> next().run());
        };
    }

    private synchronized void add(Address host, Runnable step) {
        inTurn.computeIfAbsent(host, _ -> new ArrayDeque<>()).add(step);
        waiting++;
    }

    private synchronized Runnable next() {
        Map.Entry<Address, Queue<Runnable>> first = inTurn.pollFirstEntry();
        Runnable step = first.getValue().remove();
        if (!first.getValue().isEmpty()) {
            inTurn.putLast(first.getKey(), first.getValue());
        }
        waiting--;
        return step;
    }
}
