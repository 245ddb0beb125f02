package com.stagecast.relay.host.http;

import com.stagecast.relay.protocol.env.Counters;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.TooLongHttpContentException;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection's requests, answered in their order. */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write or close reaches exceptionCaught
final class Conversation extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final Logger LOG = LoggerFactory.getLogger(Conversation.class);
    private static final int MAX_UNANSWERED = 16;

    /** For a whole request to arrive, and again for its answer to leave; so a trickle of bytes holds nothing open. */
    private static final int PATIENCE_S = 60;

    /** What comes before the path in a target that is a whole URL, which a server must take (RFC 9112, 3.2.2). */
    private static final Pattern ORIGIN = Pattern.compile("(?i)^https?://[^/?#]*/?");

    private final Routes routes;
    private final Counters counters;
    private final Budget budget;
    private final Tab tab;
    private CompletionStage<?> lastAnswer = CompletableFuture.completedFuture(null);
    private @Nullable Future<?> deadline;
    private int unanswered;

    Conversation(Routes routes, Counters counters, Budget budget, Tab tab) {
        this.routes = routes;
        this.counters = counters;
        this.budget = budget;
        this.tab = tab;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        extendDeadline(context);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        cancelDeadline();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        drop(context, "http_broken_connection");
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
        if (!context.channel().isOpen()) {
            return; // the rest of what was read before the connection was dropped
        }
        extendDeadline(context);
        if (unanswered >= MAX_UNANSWERED) {
            drop(context, "http_too_many_pipelined");
        } else if (message.decoderResult().cause() instanceof TooLongHttpContentException) {
            Response refusal = routes.error(413, "the body is over " + HttpServer.MAX_BODY_BYTES + " bytes");
            answer(
                    context,
                    (HttpUtil.isKeepAlive(message) ? refusal : refusal.withHeader("Connection", "close")).now());
        } else if (message.decoderResult().isFailure()) {
            Response refusal = routes.error(400, "the request is not HTTP/1.1, or its headers are too long");
            answer(context, refusal.withHeader("Connection", "close").now());
        } else {
            route(context, message);
        }
    }

    private void route(ChannelHandlerContext context, FullHttpRequest message) {
        message.setUri(ORIGIN.matcher(message.uri()).replaceFirst("/"));
        QueryStringDecoder uri = new QueryStringDecoder(message.uri());
        List<Routes.Match> matches;
        Map<String, List<String>> query;
        try {
            matches = routes.match(uri.rawPath());
            query = uri.parameters();
        } catch (IllegalArgumentException e) {
            answer(
                    context,
                    routes.error(400, "the URL is not percent-encoded UTF-8").now());
            return;
        }
        // The codec leaves the body off the answer to a HEAD.
        String method = (message.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : message.method()).name();
        Routes.Match match = matches.stream()
                .filter(each -> each.method().equals(method))
                .findFirst()
                .orElse(null);
        if (match == null) {
            answer(context, noRoute(matches).now());
            return;
        }
        Request request = new Request(
                method,
                uri.rawPath(),
                match.params(),
                query,
                message.headers(),
                ByteBufUtil.getBytes(message.content()),
                (InetSocketAddress) context.channel().remoteAddress());
        switch (match.target()) {
            case Routes.Plain plain -> answer(context, handle(plain.handler(), request));
            case Routes.Upgrade upgrade -> {
                if (message.headers().containsValue("Upgrade", "websocket", true)) {
                    try {
                        upgrade(context, message, upgrade.opener().apply(request));
                    } catch (IllegalArgumentException e) {
                        answer(
                                context,
                                routes.error(400, String.valueOf(e.getMessage()))
                                        .now());
                    }
                } else {
                    answer(
                            context,
                            routes.error(426, "this path serves WebSockets").now());
                }
            }
        }
    }

    /** A handler may keep its request for longer than the client stays, so the memory is lent until it answers. */
    private CompletionStage<Response> handle(Routes.Handler handler, Request request) {
        int bytes = tab.finishedBytes();
        if (!budget.lendToHandler(bytes)) {
            counters.dropped("http_too_much_waiting").increment();
            return routes.error(503, "too many requests wait for their answers")
                    .withHeader("Retry-After", "1")
                    .now();
        }
        CompletableFuture<Response> response =
                CompletableFuture.completedFuture(request).thenCompose(handler::handle);
        response.copy().orTimeout(PATIENCE_S, TimeUnit.SECONDS).whenComplete((_, _) -> budget.repay(bytes));
        return response;
    }

    private Response noRoute(List<Routes.Match> otherMethods) {
        String allowed = otherMethods.stream().map(Routes.Match::method).collect(Collectors.joining(", "));
        return allowed.isEmpty()
                ? routes.error(404, "there is no such path")
                : routes.error(405, "this path takes " + allowed).withHeader("Allow", allowed);
    }

    private void answer(ChannelHandlerContext context, CompletionStage<Response> pending) {
        unanswered++;
        CompletionStage<FullHttpResponse> encoded = pending.thenApply(Conversation::encode)
                .exceptionally(bug -> {
                    LOG.error("an HTTP handler failed", bug);
                    return encode(routes.error(500, "the server failed; its log says why"));
                });
        lastAnswer = lastAnswer.thenAcceptBothAsync(
                encoded, (previous, response) -> write(context, response), context.executor());
    }

    private void write(ChannelHandlerContext context, FullHttpResponse response) {
        counters.get("http_responses_total:" + response.status().code()).increment();
        context.writeAndFlush(response)
                .addListener(written -> {
                    unanswered--;
                    tab.update();
                })
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        tab.update();
    }

    private static FullHttpResponse encode(Response response) {
        FullHttpResponse message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()),
                Unpooled.wrappedBuffer(response.body()));
        message.headers().set("X-Content-Type-Options", "nosniff").set("Date", Date.from(Instant.now()));
        response.headers().forEach(message.headers()::set);
        HttpUtil.setContentLength(message, response.body().length);
        return message;
    }

    private void upgrade(ChannelHandlerContext context, FullHttpRequest message, ChannelHandler application) {
        WebSocketServerProtocolConfig config = WebSocketServerProtocolConfig.newBuilder()
                .websocketPath("/")
                .checkStartsWith(true)
                .dropPongFrames(false)
                .maxFramePayloadLength(HttpServer.MAX_MESSAGE_BYTES)
                .build();
        ChannelPipeline pipeline = context.pipeline();
        pipeline.remove(HttpServerKeepAliveHandler.class);
        pipeline.addLast(
                new PingGuard(counters),
                new WebSocketServerProtocolHandler(config),
                new WebSocketFrameAggregator(HttpServer.MAX_MESSAGE_BYTES),
                new ChannelInboundHandlerAdapter() {
                    @Override
                    public void userEventTriggered(ChannelHandlerContext last, Object event) {
                        if (event instanceof WebSocketServerProtocolHandler.HandshakeComplete) {
                            pipeline.remove(Conversation.this);
                            pipeline.replace(this, null, application);
                        }
                    }

                    @Override
                    public void exceptionCaught(ChannelHandlerContext last, Throwable cause) {
                        drop(last, "http_bad_upgrade");
                    }
                });
        context.fireChannelRead(message.retain());
    }

    private void extendDeadline(ChannelHandlerContext context) {
        cancelDeadline();
        deadline = context.executor().schedule(() -> context.close(), PATIENCE_S, TimeUnit.SECONDS);
    }

    private void cancelDeadline() {
        if (deadline != null) {
            deadline.cancel(false);
        }
    }

    private void drop(ChannelHandlerContext context, String reason) {
        counters.dropped(reason).increment();
        context.close();
    }
}
