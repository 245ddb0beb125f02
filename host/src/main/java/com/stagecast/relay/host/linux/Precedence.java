package com.stagecast.relay.host.linux;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;

/**
 * One thread's {@link Priority#AUDIO}, which it gives up for a moment whenever it runs on the spot. A call into a method that
 * the compiler is replacing spins until the compiler is done, and an outranked compiler's next turn can be 100 ms away.
 */
public final class Precedence implements AutoCloseable {
    /** Many times the longest step. */
    private static final long LOOK_NS = 5 * Timing.MS;

    private static final long IDLE_LOOK_NS = 250 * Timing.MS;
    private static final double IDLE_LOAD = 0.05;

    /** A thread that has used less between two looks is waiting, and not spinning. */
    private static final long SPIN_NS = Timing.MS;

    /** The low bits of the id of a thread's CPU clock. */
    private static final int THREAD_CLOCK = 6;

    private final DoubleSupplier load;
    private final AtomicLong step = new AtomicLong();
    private long threadId;

    // These are the watcher's.
    private final Memory timespec = Memory.allocate(2 * Long.BYTES);
    private long seenStep;
    private long seenCpuNs;
    private boolean lowered;

    /** The load, from 0 to 1, is read on another thread. While all threads are nearly idle, looks are too rare to help. */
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
        step.lazySet(step.getPlain() + 1);
    }

    @Override
    public void close() {
        if (threadId != 0) {
            Watcher.WATCHED.remove(this);
        }
    }

    /** Never lowers it twice in a row, since a long step may also be honest work. */
    private void look() {
        long now = step.get();
        long cpuNs = cpuNs();
        lowered = now == seenStep && cpuNs - seenCpuNs >= SPIN_NS && !lowered;
        // Made at every look, since code that seldom runs may wait for a lock that the outranked compiler holds.
        Syscall.SETPRIORITY.call(0, threadId, lowered ? 0 : Priority.AUDIO.nice);
        seenStep = now;
        seenCpuNs = cpuNs;
    }

    private long cpuNs() {
        Syscall.CLOCK_GETTIME.call(~threadId << 3 | THREAD_CLOCK, timespec.address(), 0);
        return timespec.bytes().getLong(0) * Timing.SECOND + timespec.bytes().getLong(Long.BYTES);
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
