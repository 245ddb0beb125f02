package com.stagecast.relay.edge.socket;

import com.stagecast.relay.protocol.env.Counters;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.function.Consumer;

/** What all our WebSockets share: a small backlog, and an end for a client that is silent, or floods. */
@SuppressWarnings("FutureReturnValueIgnored") // nothing follows a close
abstract class SocketHandler extends SimpleChannelInboundHandler<WebSocketFrame> {
    /** Audio to a departed listener must stop within 10 s. */
    private static final int SILENT_SECONDS = 8;

    /** Room for a speaker's frames of 2.5 ms, and for a backlog of a few seconds. */
    private static final int MAX_MESSAGES_PER_SECOND = 1000;

    /** Those of the HTTP server's threads. */
    final Counters counters;

    final Sockets sockets;

    private volatile boolean ended;
    private int messages;
    private int silentSeconds;

    SocketHandler(Sockets sockets) {
        this.sockets = sockets;
        counters = sockets.httpCounters;
    }

    abstract void onOpen(ChannelHandlerContext context);

    abstract void onMessage(WebSocketFrame message);

    void onPong(ByteBuf payload) {}

    /** Its errands are run on the voice server's thread. */
    void onSecond(Consumer<Runnable> errands) {}

    /** Within {@link #onSecond}: whether the client has sent nothing since the call before. */
    final boolean wasSilent() {
        return silentSeconds > 1;
    }

    @Override
    public final void handlerAdded(ChannelHandlerContext context) {
        Backlog.limit(context.channel());
        onOpen(context);
        sockets.secondsOn(context.executor()).add(errands -> tick(context.channel(), errands));
    }

    @Override
    protected final void channelRead0(ChannelHandlerContext context, WebSocketFrame message) {
        boolean isPong = message instanceof PongWebSocketFrame;
        silentSeconds = isPong || ended ? silentSeconds : 0; // a browser answers pings for a page that is frozen
        if (++messages > MAX_MESSAGES_PER_SECOND) {
            counters.dropped("socket_too_fast").increment();
        } else if (isPong) {
            onPong(message.content());
        } else {
            onMessage(message);
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        counters.dropped("socket_failed").increment();
        context.close();
    }

    /**
     * Leaves the closing to the client, for as long as one may be silent. Closed here, the connection would be reset by
     * the client's next word, and whatever still waited for it would be lost.
     */
    final void closeOnceRead(Channel channel) {
        Backlog.insist(channel, new CloseWebSocketFrame(WebSocketCloseStatus.NORMAL_CLOSURE));
        ended = true;
    }

    private boolean tick(Channel channel, Consumer<Runnable> errands) {
        messages = 0;
        if (!channel.isActive()) {
            return false;
        } else if (++silentSeconds > SILENT_SECONDS) {
            counters.dropped("socket_silent").increment();
            channel.close();
            return false;
        }
        onSecond(errands);
        return true;
    }
}
