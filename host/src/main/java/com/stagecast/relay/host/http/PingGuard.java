package com.stagecast.relay.host.http;

import com.stagecast.relay.protocol.env.Counters;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;

/**
 * Drops the pings of a WebSocket that is not reading. Netty answers every ping it is given, so the pongs would fill the
 * node's memory.
 */
final class PingGuard extends ChannelInboundHandlerAdapter {
    private final Counters counters;

    PingGuard(Counters counters) {
        this.counters = counters;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof PingWebSocketFrame ping && !context.channel().isWritable()) {
            counters.dropped("http_ping_while_stalled").increment();
            ping.release();
        } else {
            context.fireChannelRead(message);
        }
    }
}
