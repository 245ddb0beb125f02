package com.stagecast.relay.edge.socket;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;

/** Keeps what waits for one slow client small. TCP would deliver all of it, long after it was worth hearing. */
final class Backlog {
    private static final int KERNEL_BYTES = 16 * 1024;
    private static final WriteBufferWaterMark OWN_BYTES = new WriteBufferWaterMark(1024, 2048);

    private Backlog() {}

    static void limit(Channel channel) {
        channel.config().setOption(ChannelOption.SO_SNDBUF, KERNEL_BYTES);
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setWriteBufferWaterMark(OWN_BYTES);
    }

    /** Sends the message, or drops it and returns false if the client has stalled. */
    static boolean offer(Channel channel, WebSocketFrame message) {
        if (!channel.isWritable()) {
            message.release();
            return false;
        }
        insist(channel, message);
        return true;
    }

    /** For the few messages that are not said again soon, and so must wait for a client that has stalled. */
    @SuppressWarnings("FutureReturnValueIgnored") // a failure reaches the pipeline, which closes the channel
    static void insist(Channel channel, WebSocketFrame message) {
        channel.writeAndFlush(message, channel.voidPromise());
    }
}
