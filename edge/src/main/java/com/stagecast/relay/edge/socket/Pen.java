package com.stagecast.relay.edge.socket;

import com.stagecast.relay.host.http.Shortcut;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Joins what one socket is owed into a single write. Each HTTP thread has one. */
final class Pen {
    private static final FastThreadLocal<Pen> OWN = new FastThreadLocal<>() {
        @Override
        protected Pen initialValue() {
            return new Pen();
        }
    };

    private ByteBuffer page = ByteBuffer.allocateDirect(0);

    private Pen() {}

    static Pen ofThisThread() {
        return OWN.get();
    }

    /** Writes three runs of framed messages. Returns false if they were dropped. */
    boolean write(Shortcut to, byte @Nullable [] first, byte[] second, byte[] third) {
        int length = (first == null ? 0 : first.length) + second.length + third.length;
        if (page.capacity() < length) {
            page = ByteBuffer.allocateDirect(2 * length);
        }
        page.clear();
        if (first != null) {
            page.put(first);
        }
        return length == 0 || to.offer(page.put(second).put(third).flip());
    }
}
