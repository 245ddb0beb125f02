package com.stagecast.relay.host.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.TooLongHttpContentException;
import org.jspecify.annotations.Nullable;

/** Gathers each request's body. One that is too long goes on as a failure, so that its refusal has words and a turn. */
final class Bodies extends HttpObjectAggregator {
    Bodies() {
        // Closes after refusing an Expect, or a client that never reads could pile refusals up.
        super(HttpServer.MAX_BODY_BYTES, true);
    }

    @Override
    protected @Nullable Object newContinueResponse(HttpMessage start, int maxBytes, ChannelPipeline pipeline) {
        return isContentLengthInvalid(start, maxBytes) ? null : super.newContinueResponse(start, maxBytes, pipeline);
    }

    /** The rest of the body is read and dropped, unless its length is unknown or the client waits to be asked for it. */
    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
        HttpRequest head = (HttpRequest) oversized;
        FullHttpRequest failed = new DefaultFullHttpRequest(head.protocolVersion(), head.method(), head.uri());
        HttpUtil.setKeepAlive(failed, HttpUtil.isContentLengthSet(head) && !HttpUtil.is100ContinueExpected(head));
        failed.setDecoderResult(DecoderResult.failure(new TooLongHttpContentException()));
        context.fireChannelRead(failed);
    }
}
