package com.stagecast.relay.host.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * Writes framed messages to a WebSocket with one TLS record and one system call. Among thousands of sockets, each object
 * on Netty's way to one is a cache miss, so that way is taken only while something already waits there. Use it on the
 * channel's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write reaches the pipeline, which closes the channel
public final class Shortcut {
    private static final int RECORD_BYTES = 16 * 1024;

    /** With room for a message of TLS's own, such as a new key. */
    private static final FastThreadLocal<ByteBuffer> SEALED = new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
            return ByteBuffer.allocateDirect(2 * RECORD_BYTES);
        }
    };

    private final Channel channel;
    private final @Nullable ChannelOutboundBuffer waiting;
    private final @Nullable Socket socket;
    private final @Nullable SSLEngine tls;

    public Shortcut(Channel channel) {
        this.channel = channel;
        waiting = channel.unsafe().outboundBuffer();
        socket = channel instanceof UnixChannel unix && unix.fd() instanceof Socket own ? own : null;
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        tls = handler == null ? null : handler.engine();
    }

    /** Whether the kernel has taken all that was written. */
    public boolean isClear() {
        return waiting != null && waiting.totalPendingWriteBytes() == 0 && channel.isWritable();
    }

    /** Sends all that remains in a direct buffer. Returns false, having sent nothing, if the client has stalled or left. */
    public boolean offer(ByteBuffer messages) {
        if (socket == null
                || waiting == null
                || waiting.totalPendingWriteBytes() > 0
                || messages.remaining() > RECORD_BYTES) {
            return channel.isWritable() && queue(channel.pipeline().context(WebSocketFrameEncoder.class), messages);
        }
        try {
            // The number of a closed socket may be another's by now.
            return socket.isOpen() && send(socket, messages);
        } catch (IOException broken) {
            channel.pipeline().fireExceptionCaught(broken);
            return false;
        }
    }

    private boolean send(Socket to, ByteBuffer messages) throws IOException {
        ByteBuffer out = tls == null ? messages : seal(tls, messages);
        int sent = to.sendAddress(Buffer.memoryAddress(out), out.position(), out.limit());
        if (sent == out.remaining()) {
            return true;
        }
        Class<? extends ChannelHandler> last = tls == null ? WebSocketFrameEncoder.class : SslHandler.class;
        return queue(channel.pipeline().context(last), out.position(out.position() + sent));
    }

    private static ByteBuffer seal(SSLEngine tls, ByteBuffer plain) throws IOException {
        ByteBuffer sealed = SEALED.get().clear();
        while (plain.hasRemaining()) {
            if (tls.wrap(plain, sealed).bytesProduced() == 0) {
                throw new IOException("TLS is closed");
            }
        }
        return sealed.flip();
    }

    /** Hands a copy to Netty, just after the handler whose work is done already. */
    private boolean queue(@Nullable ChannelHandlerContext after, ByteBuffer bytes) {
        if (after != null) {
            ByteBuf copy = after.alloc().directBuffer(bytes.remaining()).writeBytes(bytes);
            after.writeAndFlush(copy, channel.voidPromise());
        }
        return after != null;
    }
}
