package com.stagecast.relay.host.http;

import com.stagecast.relay.host.linux.Priority;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** HTTP/1.1, with a limit on everything that a client controls. */
public final class HttpServer implements AutoCloseable {
    public static final int MAX_BODY_BYTES = 64 * 1024;
    public static final int MAX_HEADER_BYTES = 16 * 1024;
    public static final int MAX_LINE_BYTES = 8 * 1024;
    public static final int MAX_MESSAGE_BYTES = 8 * 1024;

    /** For each thread. */
    public static final int MAX_CONNECTIONS = 10_000;

    /** The most that is read from one connection before the others, and their audio, have a turn. */
    private static final int READ_BYTES = 4 * 1024;

    /** Taking a connection is cheap, and until then the kernel's queue is first come, first served. */
    private static final int ACCEPTS_PER_PASS = 64;

    private final EventLoopGroup threads;
    private final Channel listener;
    private final Handshakes handshakes;

    static {
        // It takes a stack trace for one buffer in 128, which is a twentieth of what a WebSocket's audio costs.
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    }

    private HttpServer(EventLoopGroup threads, Channel listener, Handshakes handshakes) {
        this.handshakes = handshakes;
        this.threads = threads;
        this.listener = listener;
    }

    /** Serves plain HTTP if {@code tls} is null. The counters that it writes all have "http" in their names. */
    public static HttpServer start(InetSocketAddress local, @Nullable TlsFiles tls, Routes routes, Counters counters)
            throws IOException {
        return start(Stack.JDK, 1, local, tls, routes, counters, MAX_CONNECTIONS, Budget.ofHeap(counters), () -> {});
    }

    /** For a crowd. Connections are dealt round the threads, so the routes' handlers may run at the same time. */
    public static HttpServer startOnThreads(
            int threads, InetSocketAddress local, @Nullable TlsFiles tls, Routes routes, Counters counters)
            throws IOException {
        return startOnThreads(threads, local, tls, routes, counters, () -> {});
    }

    /** For a crowd of listeners. Its TLS handshakes get little of a busy core, so that joins which have begun are finished first. */
    public static HttpServer startBesideAudio(
            int threads, InetSocketAddress local, @Nullable TlsFiles tls, Routes routes, Counters counters)
            throws IOException {
        return startOnThreads(threads, local, tls, routes, counters, Priority.NEWCOMERS::take);
    }

    private static HttpServer startOnThreads(
            int threads,
            InetSocketAddress local,
            @Nullable TlsFiles tls,
            Routes routes,
            Counters counters,
            Runnable onTlsThread)
            throws IOException {
        return start(
                Stack.fastest(tls != null),
                threads,
                local,
                tls,
                routes,
                counters,
                threads * MAX_CONNECTIONS,
                Budget.ofHeap(counters),
                onTlsThread);
    }

    static HttpServer start(
            Stack stack,
            int threads,
            InetSocketAddress local,
            @Nullable TlsFiles tls,
            Routes routes,
            Counters counters,
            int maxConnections,
            Budget budget,
            Runnable onTlsThread)
            throws IOException {
        if (tls != null) {
            tls.prepare(stack);
        }
        EventLoopGroup group =
                new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory("http", true), stack.io());
        Handshakes handshakes = new Handshakes(threads, onTlsThread);
        ChannelFuture bound = new ServerBootstrap()
                .group(group)
                .channel(stack.listener())
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(ACCEPTS_PER_PASS))
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(64, 1024, READ_BYTES))
                .childHandler(new Connections(
                        stack, tls, routes, counters, new Places(maxConnections, counters), budget, handshakes))
                .bind(local)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            stop(group);
            throw new IOException(
                    "cannot bind TCP " + local + ": " + bound.cause().getMessage(), bound.cause());
        }
        return new HttpServer(group, bound.channel(), handshakes);
    }

    /** The kind of UDP socket that can share a connection's thread. */
    public static Class<? extends DatagramChannel> datagramsBeside(Channel connection) {
        return connection instanceof NioSocketChannel ? NioDatagramChannel.class : EpollDatagramChannel.class;
    }

    /** New TLS connections then wait at almost no cost, apart from a few. Any thread may ask the condition. */
    public void holdHellosWhile(BooleanSupplier condition) {
        handshakes.holdHellosWhile(condition);
    }

    /** Runs a task on each of the server's threads. */
    public void execute(Runnable task) {
        threads.forEach(each -> each.execute(task));
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    @Override
    public void close() {
        stop(threads);
    }

    private static void stop(EventLoopGroup threads) {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static final class Connections extends ChannelInitializer<SocketChannel> {
        private final Stack stack;
        private final @Nullable TlsFiles tls;
        private final Routes routes;
        private final Counters counters;
        private final Places places;
        private final Budget budget;
        private final Handshakes handshakes;
        private final Map<EventLoop, Slices> slices = new ConcurrentHashMap<>();

        Connections(
                Stack stack,
                @Nullable TlsFiles tls,
                Routes routes,
                Counters counters,
                Places places,
                Budget budget,
                Handshakes handshakes) {
            this.stack = stack;
            this.handshakes = handshakes;
            this.tls = tls;
            this.routes = routes;
            this.counters = counters;
            this.places = places;
            this.budget = budget;
        }

        @Override
        protected void initChannel(SocketChannel channel) {
            Address host = Address.of(channel.remoteAddress()).host();
            if (!places.admit(channel)) {
                return;
            }
            Tab tab = new Tab(channel, budget);
            channel.pipeline()
                    .addLast(tab, new Turnstile(slices.computeIfAbsent(channel.eventLoop(), Slices::new), host, tab));
            if (tls == null) {
                addHttp(channel, tab);
                return;
            }
            Supplier<SslHandler> newTls = () -> tls.newHandler(stack, channel.alloc(), handshakes.of(host));
            channel.pipeline().addLast(new ClientHello(handshakes, host, counters, newTls, answered -> {
                channel.pipeline().addLast(answered);
                addHttp(channel, tab);
                tab.onTls();
            }));
        }

        private void addHttp(SocketChannel channel, Tab tab) {
            HttpDecoderConfig limits = new HttpDecoderConfig()
                    .setMaxInitialLineLength(MAX_LINE_BYTES)
                    .setMaxHeaderSize(MAX_HEADER_BYTES)
                    .setHeadersFactory(tab.counting(DefaultHttpHeadersFactory.headersFactory()))
                    .setTrailersFactory(tab.counting(DefaultHttpHeadersFactory.trailersFactory()));
            channel.pipeline()
                    .addLast(
                            new HttpServerCodec(limits),
                            tab.pieces(),
                            new HttpServerKeepAliveHandler(),
                            new Bodies(),
                            new Conversation(routes, counters, budget, tab));
        }
    }
}
