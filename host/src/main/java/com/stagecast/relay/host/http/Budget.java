package com.stagecast.relay.host.http;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * The memory that one port lends to clients who have proved nothing, for all of its server's threads. Each limit on a
 * request is small, but there are 10,000 connections to multiply it by.
 */
final class Budget {
    private final Holdings<Channel> holdings = new Holdings<>();
    private final long limitBytes;
    private final Semaphore forHandlers;
    private final Counter held;
    private final Counter gaveWay;

    /** Requests that are with their handlers may hold half as much again, since closing them would free nothing. */
    Budget(long limitBytes, Counters counters) {
        this.limitBytes = limitBytes;
        forHandlers = new Semaphore(Math.clamp(limitBytes / 2, 0, Integer.MAX_VALUE));
        held = counters.get("http_held_bytes");
        gaveWay = counters.dropped("http_no_memory");
    }

    /** Direct memory is limited to the heap's size too, so the share is safe whichever of the two is used. */
    static Budget ofHeap(Counters counters) {
        return new Budget(Runtime.getRuntime().maxMemory() / 8, counters);
    }

    /**
     * Notes what a connection holds now, and closes connections until the sum fits.
     *
     * @param advanced whether it has finished a request since the last call, which makes it the youngest
     */
    void hold(Channel channel, InetAddress from, long bytes, boolean advanced) {
        List<Channel> leavers = new ArrayList<>();
        synchronized (this) {
            long nowNs = System.nanoTime();
            if (advanced || bytes == 0) {
                holdings.remove(channel);
            }
            if (bytes > 0) {
                holdings.set(channel, from, bytes, nowNs);
            }
            while (holdings.totalBytes() > limitBytes) {
                leavers.add(holdings.whoGivesWay(nowNs));
                holdings.remove(leavers.getLast());
            }
            held.set(holdings.totalBytes());
        }
        gaveWay.add(leavers.size());
        leavers.forEach(Places::evict);
    }

    boolean lendToHandler(int bytes) {
        return forHandlers.tryAcquire(bytes);
    }

    void repay(int bytes) {
        forHandlers.release(bytes);
    }
}
