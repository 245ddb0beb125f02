package com.stagecast.relay.host.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.net.InetAddress;

/**
 * Reckons what one connection holds of its port's {@link Budget}: itself, the request or message that it has not
 * finished, and the answers that it has not read. It is the first in the pipeline, so TLS's buffers count too.
 */
final class Tab extends ChannelInboundHandlerAdapter {
    private static final int PLAIN_BYTES = 4 * 1024;
    private static final int TLS_BYTES = 16 * 1024;

    /** The objects that Netty keeps for a header, a chunk or a fragment, however short it is. */
    private static final int PIECE_BYTES = 160;

    /** The buffers of TLS and of the parser stay as large as a request has made them, which is at most this. */
    private static final int MOST_GROWN_BYTES = 2 * HttpServer.MAX_HEADER_BYTES;

    private final SocketChannel channel;
    private final InetAddress from;
    private final Budget budget;
    private int ownBytes = PLAIN_BYTES;
    private boolean carriesSession;
    private long unparsedBytes;
    private long unfinishedBytes;
    private int finishedBytes;
    private long grownBytes;
    private long notedBytes;
    private boolean advanced;
    private boolean inFragments;

    Tab(SocketChannel channel, Budget budget) {
        this.channel = channel;
        this.budget = budget;
        from = channel.remoteAddress().getAddress();
    }

    /** Makes headers that are counted as they are parsed. */
    HttpHeadersFactory counting(DefaultHttpHeadersFactory plain) {
        return plain.withNameValidator(name -> {
            unfinishedBytes += PIECE_BYTES;
            plain.getNameValidator().validateName(name);
        });
    }

    /** The handler that goes between the decoder and the aggregator, of HTTP and then of a WebSocket. */
    ChannelHandler pieces() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object piece) {
                onPiece(piece);
                context.fireChannelRead(piece);
            }
        };
    }

    /** It has been given a TLS engine. */
    void onTls() {
        ownBytes = TLS_BYTES;
        update();
    }

    /** A read has had its turn. */
    void onParsing(ByteBuf read) {
        unparsedBytes -= read.capacity();
        unfinishedBytes += read.capacity();
    }

    synchronized boolean carriesSession() {
        return carriesSession;
    }

    /** What the request that has just been finished holds. */
    int finishedBytes() {
        return finishedBytes;
    }

    /** Seats limit such connections, so one counts only while it holds more than any message needs. Any thread calls it. */
    synchronized void onSession() {
        carriesSession = true;
        budget.hold(channel, from, 0, false);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.fireChannelActive();
        update();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        ByteBuf read = (ByteBuf) bytes;
        // A few bytes keep their whole buffer, which Netty sizes by the reads before.
        unparsedBytes += read.capacity();
        context.fireChannelRead(read);
        update();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        context.fireChannelInactive();
        update();
    }

    /** Call it on the channel's thread. */
    synchronized void update() {
        long bytes = heldBytes();
        if (bytes > 0 || notedBytes > 0) {
            boolean hasAdvanced = advanced;
            advanced = false;
            notedBytes = bytes;
            budget.hold(channel, from, bytes, hasAdvanced);
        }
    }

    private long heldBytes() {
        ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
        if (unsent == null || !channel.isOpen()) {
            return 0;
        } else if (carriesSession) {
            return Math.max(0, unparsedBytes + unfinishedBytes - 2 * MOST_GROWN_BYTES);
        }
        return ownBytes + grownBytes + unparsedBytes + unfinishedBytes + unsent.totalPendingWriteBytes();
    }

    private void onPiece(Object piece) {
        unfinishedBytes += PIECE_BYTES;
        if (piece instanceof WebSocketFrame frame
                && !(frame instanceof PingWebSocketFrame || frame instanceof PongWebSocketFrame)) {
            inFragments = !frame.isFinalFragment();
        }
        if (piece instanceof LastHttpContent || (piece instanceof WebSocketFrame && !inFragments)) {
            finishedBytes = Math.clamp(unfinishedBytes, 0, Integer.MAX_VALUE);
            grownBytes = Math.max(grownBytes, Math.min(unfinishedBytes, MOST_GROWN_BYTES));
            unfinishedBytes = 0;
            advanced = true;
        }
    }
}
