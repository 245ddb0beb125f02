package com.stagecast.relay.edge.dtls;

import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The datagrams that wait for a handshake's thread, and whether that is at work. Any thread may use it. */
final class Inbox {
    private static final int MAX_WAITING = 16;

    /** Far longer than any step takes, unless the host is starved. */
    private static final long LONGEST_STEP_MS = 1000;

    private final Queue<byte[]> waiting = new ArrayDeque<>(2);
    private boolean wantsMore;
    private boolean closed;

    synchronized boolean offer(byte[] datagram) {
        notifyAll();
        return waiting.size() < MAX_WAITING && waiting.add(datagram);
    }

    synchronized byte @Nullable [] poll() {
        return waiting.poll();
    }

    /** For the handshake's thread. Null if none has come in time. */
    synchronized byte @Nullable [] take(int waitMs) throws IOException {
        wantsMore = true;
        if (waiting.isEmpty()) {
            notifyAll();
        }
        await(() -> closed || !waiting.isEmpty(), waitMs);
        wantsMore = false;
        if (closed) {
            throw new IOException("the session was closed");
        }
        return waiting.poll();
    }

    /** Waits until the handshake needs another datagram or is over, and says whether that came in time. */
    synchronized boolean awaitIdle() {
        return await(() -> closed || (wantsMore && waiting.isEmpty()), LONGEST_STEP_MS);
    }

    /** The handshake is over, or is to stop. */
    synchronized void close() {
        closed = true;
        notifyAll();
    }

    private boolean await(BooleanSupplier condition, long mostMs) {
        long untilNs = System.nanoTime() + mostMs * Timing.MS;
        try {
            while (!condition.getAsBoolean() && untilNs - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, untilNs - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return condition.getAsBoolean();
    }
}
