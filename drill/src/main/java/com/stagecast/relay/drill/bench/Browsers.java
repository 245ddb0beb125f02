package com.stagecast.relay.drill.bench;

import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.drill.web.WhepPlayer;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.sdp.SdpException;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.spi.SelectorProvider;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Listeners that come in as browsers do. One that is refused tries again a second later. */
@SuppressWarnings("FutureReturnValueIgnored") // a listener that fails shows as frames that did not arrive
final class Browsers implements AutoCloseable {
    private static final int FRAME_HEADER_BYTES = 28;
    private static final long NAP_NS = 250_000;

    private final DtlsIdentity identity = new DtlsIdentity();
    private final URI server;
    private final JdkSslContext tls;
    private final HttpClient http;
    private final EventLoopGroup sockets;

    Browsers(String url, Path authority, int threads) throws IOException {
        server = URI.create(url);
        tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authority.toFile())
                .build();
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(tls.context())
                .build();
        sockets = new MultiThreadIoEventLoopGroup(
                threads,
                new DefaultThreadFactory("sockets", true),
                NioIoHandler.newFactory(SelectorProvider.provider(), () -> Browsers::pollOrNap));
    }

    void listenByWhep(String token, Swarm swarm, Ear ear) {
        long id = ThreadLocalRandom.current().nextLong();
        // "moved" asks for a refusal, rather than for a redirect to a server that is not being measured.
        HttpRequest post = HttpRequest.newBuilder(server.resolve("/v1/whep?moved"))
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/sdp")
                .POST(HttpRequest.BodyPublishers.ofString(WhepPlayer.offer(identity, id)))
                .build();
        http.sendAsync(post, HttpResponse.BodyHandlers.ofString()).whenComplete((response, _) -> {
            if (response != null && response.statusCode() == 201) {
                swarm.post(() -> play(swarm.open(), id, response.body(), ear));
            } else {
                later(() -> listenByWhep(token, swarm, ear));
            }
        });
    }

    void listenByWebSocket(String token, Swarm swarm, Ear ear) {
        WebSocketClientProtocolConfig config = WebSocketClientProtocolConfig.newBuilder()
                .webSocketUri("ws://" + server.getAuthority() + "/v1/listen")
                .build();
        new Bootstrap()
                .group(sockets)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (server.getScheme().equals("https")) {
                            channel.pipeline()
                                    .addLast(tls.newHandler(channel.alloc(), server.getHost(), server.getPort()));
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(4096),
                                        new WebSocketClientProtocolHandler(config),
                                        new SocketListener(token, swarm, ear));
                    }
                })
                .connect(server.getHost(), server.getPort());
    }

    @Override
    public void close() {
        http.shutdownNow();
        sockets.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    private void play(SwarmClient client, long id, String answer, Ear ear) {
        int[] newest = {-1};
        try {
            client.start(new WhepPlayer(
                    client, identity, id, answer, WhepPlayer.inFrames((_, _, header, payload, accepted) -> {
                        // A jitter buffer drops the copy of a frame that both servers sent.
                        if (accepted && header.timestamp() > newest[0]) {
                            newest[0] = header.timestamp();
                            ear.onPayload(payload);
                        }
                    })));
        } catch (SdpException e) {
            throw new IllegalStateException("the server's answer is unreadable", e);
        }
    }

    /** A thread that slept on its sockets would be woken at the server's cost, as no client across a network is. */
    private static int pollOrNap(IntSupplier poll, boolean hasTasks) throws Exception {
        int ready = poll.get();
        if (ready == 0 && !hasTasks) {
            LockSupport.parkNanos(NAP_NS);
        }
        return ready;
    }

    private static void later(Runnable retry) {
        CompletableFuture.delayedExecutor(Timing.SECOND, TimeUnit.NANOSECONDS).execute(retry);
    }

    private final class SocketListener extends SimpleChannelInboundHandler<WebSocketFrame> {
        private final String token;
        private final Swarm swarm;
        private final Ear ear;

        SocketListener(String token, Swarm swarm, Ear ear) {
            this.token = token;
            this.swarm = swarm;
            this.ear = ear;
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
                context.write(new TextWebSocketFrame(token));
                context.writeAndFlush(new TextWebSocketFrame("0"));
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, WebSocketFrame message) {
            if (!(message instanceof TextWebSocketFrame text)) {
                byte[] payload = ByteBufUtil.getBytes(message.content().skipBytes(FRAME_HEADER_BYTES));
                swarm.post(() -> ear.onPayload(payload));
            } else if (text.text().startsWith("{\"type\":\"end\"")) {
                later(() -> listenByWebSocket(token, swarm, ear));
            } else {
                context.writeAndFlush(new TextWebSocketFrame("0"));
            }
        }
    }
}
