package com.stagecast.relay.bench.handoffs;

import com.stagecast.relay.api.wire.Endpoint;
import com.stagecast.relay.api.wire.Endpoints;
import com.stagecast.relay.api.wire.ErrorBody;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.server.ClusterDir;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A large backend's HTTPS connections to the API: one for each open call, dealt round the members. Unlike {@code ApiClient} it
 * never queues or repeats a call, so the registry gets exactly the load that is offered. It is for one thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a connection that fails is closed, which answers its call
public final class Connections {
    private static final int MAX_ANSWER_BYTES = 16 << 10;

    private final EventLoop thread;
    private final List<URI> members;
    private final String token;
    private final SslContext tls;
    private final Queue<Line> idle = new ArrayDeque<>();
    private int opened;

    public Connections(EventLoop thread, ClusterDir dir, String token) throws IOException {
        this.thread = thread;
        this.token = token;
        members = dir.apiUrls();
        tls = SslContextBuilder.forClient()
                .trustManager(dir.authorityFile().toFile())
                .build();
    }

    public void call(String key, Write<RoomInfo> write, Consumer<Answer<RoomInfo>> done) {
        Line line = idle.isEmpty() ? new Line(members.get(opened++ % members.size())) : idle.remove();
        line.send(key, write, done);
    }

    private final class Line extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final URI member;
        private final ChannelFuture connected;
        private @Nullable Consumer<Answer<RoomInfo>> waiting;

        Line(URI member) {
            this.member = member;
            connected = new Bootstrap()
                    .group(thread)
                    .channel(NioSocketChannel.class)
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            channel.pipeline()
                                    .addLast(
                                            tls.newHandler(channel.alloc(), member.getHost(), member.getPort()),
                                            new HttpClientCodec(),
                                            new HttpObjectAggregator(MAX_ANSWER_BYTES),
                                            Line.this);
                        }
                    })
                    .connect(member.getHost(), member.getPort());
            connected.channel().closeFuture().addListener(_ -> {
                idle.remove(this);
                thread.execute(() -> answer(new Answer.Failed<>(Problem.UNAVAILABLE, "the connection was closed")));
            });
        }

        void send(String key, Write<RoomInfo> write, Consumer<Answer<RoomInfo>> done) {
            waiting = done;
            Endpoint endpoint = Endpoints.of(write);
            Endpoint.Encoded encoded = endpoint.encode(write);
            FullHttpRequest request = new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1,
                    HttpMethod.valueOf(endpoint.method()),
                    encoded.target(),
                    Unpooled.wrappedBuffer(encoded.body()));
            request.headers()
                    .set("Host", member.getAuthority())
                    .set("Authorization", "Bearer " + token)
                    .set("Content-Type", Json.MEDIA_TYPE)
                    .set(Endpoints.REQUEST_ID_HEADER, key)
                    .setInt("Content-Length", encoded.body().length);
            connected.addListener(_ ->
                    connected.channel().writeAndFlush(request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE));
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) throws IOException {
            Answer<RoomInfo> answer = decode(response);
            idle.add(this);
            answer(answer);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            answer(new Answer.Failed<>(Problem.UNAVAILABLE, cause.toString()));
            context.close();
        }

        private void answer(Answer<RoomInfo> answer) {
            Consumer<Answer<RoomInfo>> done = waiting;
            waiting = null;
            if (done != null) {
                done.accept(answer);
            }
        }
    }

    private static Answer<RoomInfo> decode(FullHttpResponse response) throws IOException {
        byte[] body = ByteBufUtil.getBytes(response.content());
        if (response.status().codeClass() == HttpStatusClass.SUCCESS) {
            return new Answer.Ok<>(Json.MAPPER.readValue(body, RoomInfo.class));
        }
        ErrorBody error = Json.MAPPER.readValue(body, ErrorBody.class);
        return error.retryable() && !response.headers().contains("Retry-After")
                ? new Answer.Failed<>(Problem.INVALID, "no Retry-After came with " + error)
                : new Answer.Failed<>(error.error(), error.message());
    }
}
