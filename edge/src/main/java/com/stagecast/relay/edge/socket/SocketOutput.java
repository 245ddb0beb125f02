package com.stagecast.relay.edge.socket;

import com.stagecast.relay.host.http.Shortcut;
import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/** Where one socket's audio or statuses are written. Only {@link #enclose} may be called from another thread than the socket's. */
final class SocketOutput {
    private static final AtomicReferenceFieldUpdater<SocketOutput, byte[]> STATUS =
            AtomicReferenceFieldUpdater.newUpdater(SocketOutput.class, byte[].class, "status");

    static final byte[] NOTHING = {};

    /** Null unless its client wants more than audio. */
    final @Nullable ItemQueue items;

    private final Shortcut line;
    private volatile byte @Nullable [] status;

    SocketOutput(Channel channel) {
        line = new Shortcut(channel);
        items = null;
    }

    /** See {@link ItemQueue}. */
    SocketOutput(Channel channel, Runnable sayWhatThereIs) {
        line = new Shortcut(channel);
        items = new ItemQueue(channel, this, sayWhatThereIs);
    }

    boolean isClear() {
        return line.isClear();
    }

    /** Has a status leave with the next audio or beacon, in place of any that waits. */
    void enclose(byte @Nullable [] framed) {
        status = framed;
    }

    /** One TLS record and one system call. Returns false if the client has stalled or left. */
    boolean write(Pen pen, byte[] framed) {
        return write(pen, framed, NOTHING);
    }

    /** The same, with a wave's items behind the audio. They are left out while anything waits for the client. */
    boolean write(Pen pen, byte[] framed, byte[] framedItems) {
        boolean leavesOut = framedItems.length > 0 && !line.isClear();
        if (leavesOut && items != null) {
            items.onMissed();
        }
        return pen.write(
                line, status == null ? null : STATUS.getAndSet(this, null), framed, leavesOut ? NOTHING : framedItems);
    }
}
