package com.stagecast.relay.server.browser;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One request and its answer, after which the connection is closed. */
@SuppressWarnings("FutureReturnValueIgnored") // a failure closes the channel, which is reported
final class HttpCall extends SimpleChannelInboundHandler<FullHttpResponse> {
    private static final long ANSWER_WITHIN_S = 8;

    final CompletableFuture<@Nullable Answer> answer = new CompletableFuture<>();

    private final URI url;
    private final FullHttpRequest request;

    record Answer(URI url, int status, HttpHeaders headers, String body) {}

    HttpCall(URI url, HttpMethod method, Map<String, String> headers, String body) {
        this.url = url;
        String target = url.getRawPath() + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery());
        request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, target, Unpooled.copiedBuffer(body, UTF_8));
        request.headers()
                .set("Host", url.getAuthority())
                .setInt("Content-Length", request.content().readableBytes());
        headers.forEach(request.headers()::set);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        Channel channel = context.channel();
        var deadline = channel.eventLoop().schedule(() -> channel.close(), ANSWER_WITHIN_S, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> {
            deadline.cancel(false);
            answer.complete(null);
        });
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.writeAndFlush(request);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
        answer.complete(new Answer(
                url,
                response.status().code(),
                response.headers(),
                response.content().toString(UTF_8)));
        context.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable broken) {
        context.close();
    }
}
