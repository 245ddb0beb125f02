package com.stagecast.relay.server.browser;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.host.linux.Priority;
import com.stagecast.relay.server.config.NodeConfig;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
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
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.spi.SelectorProvider;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The HTTP, TLS and WebSockets that the simulated browsers of one process share. Any thread may use it. */
public final class WebStack implements Web, AutoCloseable {
    private static final long NAP_NS = 250_000;
    private static final long PROBE_NS = 20_000_000;

    private final DtlsIdentity identity = new DtlsIdentity();
    private final Function<Node, URI> urls;
    private final SslContext tls;
    private final EventLoopGroup sockets;
    private final ChannelGroup open = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
    private final Map<EventLoop, Turns> turns = new ConcurrentHashMap<>();
    private final AtomicLong lagNs = new AtomicLong();

    /** So that a crowd's handshakes do not hold up the audio of those who are listening. */
    private final ExecutorService handshakes;

    /**
     * @param configs tells by what name a server is called
     * @param polls whether its threads poll. On loopback, one that slept on its sockets would be woken at the server's
     *     cost, as no client across a network is
     */
    public WebStack(Path authority, Function<Node, NodeConfig> configs, int threads, boolean polls) throws IOException {
        this(
                SslContextBuilder.forClient().trustManager(authority.toFile()),
                server -> URI.create(configs.apply(server).url(NodeConfig.Service.EDGE)),
                threads,
                polls);
        sockets.forEach(thread -> thread.execute(Priority.MIXED::take)); // as a node's have, on the same host
        sockets.forEach(this::probe);
    }

    private WebStack(SslContextBuilder trust, Function<Node, URI> urls, int threads, boolean polls) throws IOException {
        this.urls = urls;
        // As in a browser. The JDK's handshakes would take the cores that the listeners need.
        tls = trust.sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                .build();

        sockets = new MultiThreadIoEventLoopGroup(
                threads,
                new DefaultThreadFactory("sockets", true),
                polls
                        ? NioIoHandler.newFactory(SelectorProvider.provider(), () -> WebStack::pollOrNap)
                        : NioIoHandler.newFactory());
        handshakes = Executors.newFixedThreadPool(threads, new DefaultThreadFactory("handshakes", true));
    }

    /** For servers in this process, which show this certificate under another name than it has. Null is for plain HTTP. */
    public static WebStack trustingOnly(@Nullable X509Certificate certificate, Function<Node, URI> urls)
            throws IOException {
        List<X509Certificate> trusted = Stream.ofNullable(certificate).toList();
        return new WebStack(
                SslContextBuilder.forClient().trustManager(trusted).endpointIdentificationAlgorithm(null),
                urls,
                1,
                false);
    }

    @Override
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

    @Override
    public DtlsIdentity identity() {
        return identity;
    }

    @Override
    public URI urlOf(Node server) {
        return urls.apply(server);
    }

    @Override
    public Channel openSocket(URI server, String path, ChannelHandler reader) {
        WebSocketClientProtocolConfig config = WebSocketClientProtocolConfig.newBuilder()
                .webSocketUri("ws://" + server.getAuthority() + path)
                .build();
        ChannelFuture made = prepare(server, new WebSocketClientProtocolHandler(config), reader)
                .register();
        Channel socket = made.channel();
        made.addListener(_ -> turns.computeIfAbsent(socket.eventLoop(), Turns::new)
                .add(() -> socket.connect(new InetSocketAddress(server.getHost(), server.getPort()))
                        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)));
        open.add(socket);
        return socket;
    }

    /** So many of the WebSockets that are open read nothing more, as when a tab is frozen. */
    public void stopReading(int count) {
        open.stream().limit(count).forEach(socket -> socket.config().setAutoRead(false));
    }

    /** Makes one request on a connection of its own, as each browser must. The answer is null if none came in time. */
    CompletableFuture<HttpCall.@Nullable Answer> call(
            URI url, HttpMethod method, Map<String, String> headers, String body) {
        HttpCall call = new HttpCall(url, method, headers, body);
        var _ = prepare(url, call).connect(url.getHost(), url.getPort());
        return call.answer;
    }

    private Bootstrap prepare(URI server, ChannelHandler... handlers) {
        return new Bootstrap().group(sockets).channel(NioSocketChannel.class).handler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                if (server.getScheme().equals("https")) {
                    // Without a port no session is resumed, as none is between different browsers.
                    channel.pipeline().addLast(tls.newHandler(channel.alloc(), server.getHost(), -1, handshakes));
                }
                channel.pipeline()
                        .addLast(new HttpClientCodec(), new HttpObjectAggregator(4096))
                        .addLast(handlers);
            }
        });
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
