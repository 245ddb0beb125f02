package com.stagecast.relay.host.linux;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;

/**
 * One thread's {@link Priority#AUDIO}, which it gives up for a moment whenever it stands still. A call into a method that
 * the compiler is replacing spins until the compiler is done, and an outranked compiler's next turn can be 100 ms away.
 */
public final class Precedence implements AutoCloseable {
    /** Many times the longest step. */
    private static final long LOOK_NS = 5 * Timing.MS;

    private static final long IDLE_LOOK_NS = 250 * Timing.MS;
    private static final double IDLE_LOAD = 0.05;
    private static final long RESTING = -1;

    private final DoubleSupplier load;
    private final AtomicLong step = new AtomicLong(RESTING);
    private long steps;
    private long threadId;

    // These two are the watcher's.
    private long seenStep;
    private boolean lowered;

    /** The load, from 0 to 1, is read on another thread. Nobody watches a thread that is all but idle. */
    public Precedence(DoubleSupplier load) {
        this.load = load;
    }

    /** Raises the calling thread until {@link #close}. Returns false if the process may not. */
    public boolean take() {
        threadId = Syscall.GETTID.call(0, 0, 0);
        boolean granted = Priority.AUDIO.take();
        if (granted) {
            Watcher.WATCHED.add(this);
        }
        return granted;
    }

    /** The thread has done a little more. */
    public void advance() {
        step.lazySet(++steps);
    }

    /** The thread is going to sleep. */
    public void rest() {
        step.lazySet(RESTING);
    }

    @Override
    public void close() {
        rest();
        if (threadId != 0) {
            Watcher.WATCHED.remove(this);
        }
    }

    /** Never lowers it twice in a row, since a long step may also be honest work. */
    private void look() {
        long now = step.get();
        boolean lower = now == seenStep && now != RESTING && !lowered;
        if (lower != lowered) {
            (lower ? Priority.ORDINARY : Priority.AUDIO).giveTo(threadId);
        }
        lowered = lower;
        seenStep = now;
    }

    /** The process's one thread for this, started when it is first needed. */
    private static final class Watcher {
        static final List<Precedence> WATCHED = new CopyOnWriteArrayList<>();

        static {
            Thread.ofPlatform().name("precedence").daemon().start(Watcher::run);
        }

        private static void run() {
            Priority.AUDIO.take();
            while (true) {
                boolean needed = false;
                for (Precedence each : WATCHED) {
                    each.look();
                    needed |= each.lowered || each.load.getAsDouble() > IDLE_LOAD;
                }
                LockSupport.parkNanos(needed ? LOOK_NS : IDLE_LOOK_NS);
            }
        }
    }
}
