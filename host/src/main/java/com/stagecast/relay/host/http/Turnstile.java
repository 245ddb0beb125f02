package com.stagecast.relay.host.http;

import com.stagecast.relay.protocol.env.Address;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;

/** Passes a connection's reads on as its thread has {@link Slices} for them, and reads no more while one waits. */
final class Turnstile extends ChannelInboundHandlerAdapter {
    /** A session's usual messages are cheap, and must not wait behind a flood from their own address. */
    private static final int USUAL_BYTES = 2048;

    private final Slices slices;
    private final Address host;
    private final Tab tab;
    private final Queue<ByteBuf> reads = new ArrayDeque<>(1);

    Turnstile(Slices slices, Address host, Tab tab) {
        this.slices = slices;
        this.host = host;
        this.tab = tab;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        ByteBuf read = (ByteBuf) bytes;
        if (reads.isEmpty() && read.readableBytes() <= USUAL_BYTES && tab.carriesSession()) {
            pass(context, read);
            return;
        }
        reads.add(read);
        if (reads.size() == 1 && !slices.offer(host, () -> onTurn(context))) {
            context.channel().config().setAutoRead(false);
        }
    }

    /** A decoder that hears this and has no whole message asks for another read. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (reads.isEmpty()) {
            context.fireChannelReadComplete();
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        reads.forEach(ByteBuf::release);
        reads.clear();
    }

    private void onTurn(ChannelHandlerContext context) {
        ByteBuf read = reads.poll();
        if (read == null) {
            return; // the connection has closed
        }
        pass(context, read);
        if (!reads.isEmpty()) {
            slices.defer(host, () -> onTurn(context));
        } else if (!context.channel().config().isAutoRead()) {
            context.channel().config().setAutoRead(true);
            context.fireChannelReadComplete();
        }
        tab.update();
    }

    private void pass(ChannelHandlerContext context, ByteBuf read) {
        tab.onParsing(read);
        context.fireChannelRead(read);
    }
}
