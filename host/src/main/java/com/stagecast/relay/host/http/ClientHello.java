package com.stagecast.relay.host.http;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A TLS connection until its hello has been answered. It waits for one of the {@link Handshakes} threads, which does the
 * key exchange and the signature. Until then it has no engine and no parser, so a client that gives up has cost little.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write closes the connection
final class ClientHello extends ByteToMessageDecoder {
    private static final int ARRIVES_WITHIN_S = 10;

    /** A browser waits for 30 s, and a stock player may not call again. */
    static final int LONGEST_WAIT_S = 20;

    private static final int HANDSHAKE_RECORD = 22;
    private static final int LENGTH_AT = 3;
    private static final int HEADER_BYTES = 5;
    private static final int MAX_RECORD_BYTES = 16 * 1024;

    /** Engines ask for room for the largest record, and a flight is written once. */
    private static final ThreadLocal<ByteBuffer> SCRATCH =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(2 * MAX_RECORD_BYTES));

    private final Handshakes handshakes;
    private final Address host;
    private final Counters counters;
    private final Supplier<SslHandler> newTls;
    private final Consumer<SslHandler> onAnswered;
    private Handshakes.@Nullable Turn turn;
    private @Nullable Future<?> deadline;

    /** @param onAnswered adds the handler, and all that follows it, to the end of the pipeline */
    ClientHello(
            Handshakes handshakes,
            Address host,
            Counters counters,
            Supplier<SslHandler> newTls,
            Consumer<SslHandler> onAnswered) {
        this.handshakes = handshakes;
        this.host = host;
        this.counters = counters;
        this.newTls = newTls;
        this.onAnswered = onAnswered;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        dropAfter(context, ARRIVES_WITHIN_S, "http_broken_connection");
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        cancelDeadline();
        if (turn != null && turn.cancel()) {
            counters.dropped("http_left_waiting").increment();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        drop(context, "http_broken_connection");
    }

    /** What follows the first record is kept for the engine. The connection's {@link Tab} bounds it. */
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (turn != null || in.readableBytes() < HEADER_BYTES) {
            return;
        }
        int length = in.getUnsignedShort(in.readerIndex() + LENGTH_AT);
        if (in.getByte(in.readerIndex()) != HANDSHAKE_RECORD || length > MAX_RECORD_BYTES) {
            in.skipBytes(in.readableBytes());
            drop(context, "http_broken_connection");
        } else if (in.readableBytes() >= HEADER_BYTES + length) {
            byte[] record = ByteBufUtil.getBytes(in.readSlice(HEADER_BYTES + length));
            dropAfter(context, LONGEST_WAIT_S, "http_too_many_handshakes");
            turn = handshakes.begin(host, () -> answer(context, record));
        }
    }

    /** On a thread for handshakes. */
    private void answer(ChannelHandlerContext context, byte[] record) {
        SslHandler tls = newTls.get();
        ByteArrayOutputStream flight = new ByteArrayOutputStream();
        boolean accepted = step(tls.engine(), ByteBuffer.wrap(record), flight);
        try {
            context.executor().execute(() -> handOver(context, tls, flight.toByteArray(), accepted));
        } catch (RejectedExecutionException serverHasStopped) {
            ReferenceCountUtil.release(tls.engine());
        }
    }

    /** Returns false if the engine refuses the hello. The flight then holds its alert. */
    private static boolean step(SSLEngine engine, ByteBuffer hello, ByteArrayOutputStream flight) {
        try {
            engine.unwrap(hello, SCRATCH.get().clear());
            drain(engine, flight);
            return true;
        } catch (SSLException | RuntimeException refused) {
            try {
                drain(engine, flight);
            } catch (SSLException | RuntimeException _) {
                // It has no alert to send.
            }
            return false;
        }
    }

    private static void drain(SSLEngine engine, ByteArrayOutputStream flight) throws SSLException {
        ByteBuffer records = SCRATCH.get();
        SSLEngineResult result;
        do {
            for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
                task.run();
            }
            result = engine.wrap(ByteBuffer.allocate(0), records.clear());
            byte[] written = new byte[records.flip().remaining()];
            records.get(written);
            flight.writeBytes(written);
        } while (result.bytesProduced() > 0
                || result.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_TASK);
    }

    private void handOver(ChannelHandlerContext context, SslHandler tls, byte[] flight, boolean accepted) {
        context.writeAndFlush(Unpooled.wrappedBuffer(flight));
        if (accepted && context.channel().isActive()) {
            onAnswered.accept(tls);
            context.pipeline().remove(this);
        } else {
            ReferenceCountUtil.release(tls.engine());
            drop(context, "http_broken_connection");
        }
    }

    private void dropAfter(ChannelHandlerContext context, int seconds, String reason) {
        cancelDeadline();
        deadline = context.executor().schedule(() -> drop(context, reason), seconds, TimeUnit.SECONDS);
    }

    private void cancelDeadline() {
        if (deadline != null) {
            deadline.cancel(false);
        }
    }

    private void drop(ChannelHandlerContext context, String reason) {
        if (turn != null) {
            turn.cancel();
        }
        counters.dropped(reason).increment();
        context.close();
    }
}
