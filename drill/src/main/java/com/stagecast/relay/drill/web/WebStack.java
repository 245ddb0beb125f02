package com.stagecast.relay.drill.web;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.host.linux.Priority;
import com.stagecast.relay.server.config.NodeConfig;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.spi.SelectorProvider;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The HTTP, TLS and WebSockets that the simulated browsers of one process share. Any thread may use it. */
public final class WebStack implements AutoCloseable {
    private static final long NAP_NS = 250_000;
    private static final long PROBE_NS = 20_000_000;

    final DtlsIdentity identity = new DtlsIdentity();

    private final Function<Node, NodeConfig> configs;
    private final SslContext tls;
    private final EventLoopGroup sockets;
    private final AtomicLong lagNs = new AtomicLong();

    /** So that a crowd's handshakes do not hold up the audio of those who are listening. */
    private final ExecutorService handshakes;

    /**
     * @param configs tells by what name a server is called
     * @param polls whether its threads poll. On loopback, one that slept on its sockets would be woken at the server's
     *     cost, as no client across a network is
     */
    public WebStack(Path authority, Function<Node, NodeConfig> configs, int threads, boolean polls) throws IOException {
        this.configs = configs;
        // As in a browser. The JDK's handshakes would take the cores that the listeners need.
        tls = SslContextBuilder.forClient()
                .trustManager(authority.toFile())
                .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                .build();

        sockets = new MultiThreadIoEventLoopGroup(
                threads,
                new DefaultThreadFactory("sockets", true),
                polls
                        ? NioIoHandler.newFactory(SelectorProvider.provider(), () -> WebStack::pollOrNap)
                        : NioIoHandler.newFactory());
        handshakes = Executors.newFixedThreadPool(threads, new DefaultThreadFactory("handshakes", true));
        sockets.forEach(thread -> thread.execute(Priority.MIXED::take)); // as a node's have, on the same host
        sockets.forEach(this::probe);
    }

    /** The furthest that one of its threads has fallen behind since the last call. */
    public long takeLagNs() {
        return lagNs.getAndSet(0);
    }

    private void probe(EventExecutor thread) {
        long dueNs = System.nanoTime() + PROBE_NS;
        Runnable look = () -> {
            lagNs.accumulateAndGet(System.nanoTime() - dueNs, Math::max);
            probe(thread);
        };
        var _ = thread.schedule(look, PROBE_NS, TimeUnit.NANOSECONDS);
    }

    URI urlOf(Node server) {
        return URI.create(configs.apply(server).url(NodeConfig.Service.EDGE));
    }

    ChannelFuture openSocket(URI server, String path, ChannelHandler reader) {
        WebSocketClientProtocolConfig config = WebSocketClientProtocolConfig.newBuilder()
                .webSocketUri("ws://" + server.getAuthority() + path)
                .build();
        return connect(server, new WebSocketClientProtocolHandler(config), reader);
    }

    /** Makes one request on a connection of its own, as each browser must. The answer is null if none came in time. */
    CompletableFuture<HttpCall.@Nullable Answer> call(
            URI url, HttpMethod method, Map<String, String> headers, String body) {
        HttpCall call = new HttpCall(url, method, headers, body);
        var _ = connect(url, call);
        return call.answer;
    }

    private ChannelFuture connect(URI server, ChannelHandler... handlers) {
        return new Bootstrap()
                .group(sockets)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (server.getScheme().equals("https")) {
                            // Without a port no session is resumed, as none is between different browsers.
                            channel.pipeline()
                                    .addLast(tls.newHandler(channel.alloc(), server.getHost(), -1, handshakes));
                        }
                        channel.pipeline()
                                .addLast(new HttpClientCodec(), new HttpObjectAggregator(4096))
                                .addLast(handlers);
                    }
                })
                .connect(server.getHost(), server.getPort());
    }

    @Override
    public void close() {
        var _ = sockets.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        handshakes.shutdown();
    }

    private static int pollOrNap(IntSupplier poll, boolean hasTasks) throws Exception {
        int ready = poll.get();
        if (ready == 0 && !hasTasks) {
            LockSupport.parkNanos(NAP_NS);
        }
        return ready;
    }
}
