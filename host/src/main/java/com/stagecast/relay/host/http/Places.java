package com.stagecast.relay.host.http;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import io.netty.channel.Channel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.AttributeKey;
import java.net.InetAddress;

/** Decides which connections one port holds, for all of its server's threads. */
@SuppressWarnings("FutureReturnValueIgnored") // nothing follows a close
public final class Places {
    private static final AttributeKey<Places> OWNER = AttributeKey.valueOf(Places.class, "owner");

    private final Strangers<Channel> strangers = new Strangers<>();
    private final int capacity;
    private final Counters counters;
    private final Counter open;

    Places(int capacity, Counters counters) {
        this.capacity = capacity;
        this.counters = counters;
        open = counters.get("http_connections");
    }

    /** Notes that a connection carries a session, so that it never gives way to a newcomer. Any thread may call it. */
    public static void keep(Channel channel) {
        Places owner = channel.attr(OWNER).get();
        if (owner != null) {
            owner.spare(channel);
        }
        Tab tab = channel.pipeline().get(Tab.class);
        if (tab != null) {
            tab.onSession();
        }
    }

    /** Closes from the socket's end of the pipeline, since TLS and WebSocket would each wait to say goodbye. */
    static void evict(Channel leaver) {
        if (!leaver.eventLoop().inEventLoop()) {
            leaver.eventLoop().execute(() -> evict(leaver));
        } else if (leaver.isOpen()) {
            leaver.pipeline().firstContext().close();
        }
    }

    /** Returns false, having closed the connection, if there is no place for it. */
    synchronized boolean admit(SocketChannel channel) {
        InetAddress from = channel.remoteAddress().getAddress();
        long nowNs = System.nanoTime();
        if (open.value() >= capacity && !makeWayFor(from, nowNs)) {
            counters.dropped("http_too_many_connections").increment();
            channel.close();
            return false;
        }
        open.increment();
        strangers.add(channel, from, nowNs);
        channel.attr(OWNER).set(this);
        channel.closeFuture().addListener(_ -> {
            open.add(-1);
            spare(channel);
        });
        return true;
    }

    private synchronized void spare(Channel channel) {
        strangers.remove(channel);
    }

    private boolean makeWayFor(InetAddress newcomer, long nowNs) {
        Channel leaver = strangers.whoGivesWayTo(newcomer, nowNs);
        if (leaver == null) {
            return false;
        }
        counters.dropped("http_gave_way").increment();
        strangers.remove(leaver);
        leaver.eventLoop().execute(() -> evict(leaver));
        return true;
    }
}
