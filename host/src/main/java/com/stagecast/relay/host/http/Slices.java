package com.stagecast.relay.host.http;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.FairQueue;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * One thread's time for parsing what clients send, in slices with the thread's audio between them. No limit on bytes
 * would do, since a kilobyte of tiny chunks costs a thousand times what a kilobyte of body does.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a slice ends by itself
final class Slices {
    private static final long SLICE_NS = 5 * Timing.MS;

    private final EventLoop thread;
    private final FairQueue<Runnable> waiting = new FairQueue<>();
    private long spentNs;

    Slices(EventLoop thread) {
        this.thread = thread;
    }

    /** Runs the work now if this slice has time left, and otherwise in its host's turn. Says whether it has run. */
    boolean offer(Address host, Runnable work) {
        if (spentNs >= SLICE_NS) {
            defer(host, work);
            return false;
        }
        run(work);
        return true;
    }

    /** For work that follows from some that has had to wait, while the queue is being served. */
    void defer(Address host, Runnable work) {
        waiting.add(host, work);
    }

    private void run(Runnable work) {
        long startNs = System.nanoTime();
        try {
            work.run();
        } finally {
            spentNs += System.nanoTime() - startNs;
            if (spentNs >= SLICE_NS) {
                // Unlike a plain task, this one waits for the next pass over the sockets.
                thread.schedule(this::nextSlice, 0, TimeUnit.NANOSECONDS);
            }
        }
    }

    private void nextSlice() {
        spentNs = 0;
        while (spentNs < SLICE_NS && !waiting.isEmpty()) {
            run(waiting.next());
        }
    }
}
