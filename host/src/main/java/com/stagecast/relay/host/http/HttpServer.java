package com.stagecast.relay.host.http;

import com.stagecast.relay.protocol.env.Counters;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** HTTP/1.1 on one thread, with a limit on everything that a client controls. */
public final class HttpServer implements AutoCloseable {
    public static final int MAX_BODY_BYTES = 64 * 1024;
    public static final int MAX_HEADER_BYTES = 16 * 1024;
    public static final int MAX_LINE_BYTES = 8 * 1024;
    public static final int MAX_MESSAGE_BYTES = 8 * 1024;
    public static final int MAX_CONNECTIONS = 10_000;

    private final EventLoopGroup thread;
    private final Channel listener;

    private HttpServer(EventLoopGroup thread, Channel listener) {
        this.thread = thread;
        this.listener = listener;
    }

    /** Serves plain HTTP if {@code tls} is null. The counters that it writes all have "http" in their names. */
    public static HttpServer start(InetSocketAddress local, @Nullable TlsFiles tls, Routes routes, Counters counters)
            throws IOException {
        return start(local, tls, routes, counters, MAX_CONNECTIONS);
    }

    static HttpServer start(
            InetSocketAddress local, @Nullable TlsFiles tls, Routes routes, Counters counters, int maxConnections)
            throws IOException {
        EventLoopGroup thread =
                new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
        ChannelFuture bound = new ServerBootstrap()
                .group(thread)
                .channel(NioServerSocketChannel.class)
                .childHandler(new Connections(tls, routes, counters, new Places(maxConnections, counters)))
                .bind(local)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            stop(thread);
            throw new IOException(
                    "cannot bind TCP " + local + ": " + bound.cause().getMessage(), bound.cause());
        }
        return new HttpServer(thread, bound.channel());
    }

    /** Runs a task on the server's thread. */
    public void execute(Runnable task) {
        thread.execute(task);
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    @Override
    public void close() {
        stop(thread);
    }

    private static void stop(EventLoopGroup thread) {
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static final class Connections extends ChannelInitializer<SocketChannel> {
        private final @Nullable TlsFiles tls;
        private final Routes routes;
        private final Counters counters;
        private final Places places;

        Connections(@Nullable TlsFiles tls, Routes routes, Counters counters, Places places) {
            this.tls = tls;
            this.routes = routes;
            this.counters = counters;
            this.places = places;
        }

        @Override
        protected void initChannel(SocketChannel channel) {
            if (!places.admit(channel)) {
                return;
            }
            if (tls != null) {
                channel.pipeline().addLast(new SslHandler(tls.newEngine()));
            }
            HttpDecoderConfig limits = new HttpDecoderConfig()
                    .setMaxInitialLineLength(MAX_LINE_BYTES)
                    .setMaxHeaderSize(MAX_HEADER_BYTES);
            channel.pipeline()
                    .addLast(
                            new HttpServerCodec(limits),
                            new HttpServerKeepAliveHandler(),
                            // Closes after refusing an Expect, or a client that never reads could pile refusals up.
                            new HttpObjectAggregator(MAX_BODY_BYTES, true),
                            new Conversation(routes, counters));
        }
    }
}
