package com.stagecast.relay.edge.socket;

import com.stagecast.relay.host.http.Shortcut;
import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/** Where one socket's audio or statuses are written. Only {@link #enclose} may be called from another thread than the socket's. */
final class SocketOutput {
    private static final AtomicReferenceFieldUpdater<SocketOutput, byte[]> STATUS =
            AtomicReferenceFieldUpdater.newUpdater(SocketOutput.class, byte[].class, "status");

    private final Shortcut line;
    private volatile byte @Nullable [] status;

    SocketOutput(Channel channel) {
        line = new Shortcut(channel);
    }

    /** Has a status leave with the next audio or beacon, in place of any that waits. */
    void enclose(byte @Nullable [] framed) {
        status = framed;
    }

    /** One TLS record and one system call. Returns false if the client has stalled or left. */
    boolean write(Pen pen, byte[] framed) {
        return pen.write(line, status == null ? null : STATUS.getAndSet(this, null), framed);
    }
}
