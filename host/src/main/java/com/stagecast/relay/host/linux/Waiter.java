package com.stagecast.relay.host.linux;

import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Lets one thread sleep until one of some descriptors is readable, a time has passed, or another thread wakes it. */
public final class Waiter implements AutoCloseable {
    private static final short POLLIN = 1;
    private static final int TIMEOUT = 0;
    private static final int ONE = 16;
    private static final int DISCARD = 24;
    private static final int POLLS = 32;
    private static final int POLL_BYTES = 8;

    private static final int MOST_POLLS = 8;

    private final Memory memory = Memory.allocate(POLLS + MOST_POLLS * POLL_BYTES);
    private final int eventFd;
    private final ReadWriteLock closing = new ReentrantReadWriteLock();
    private volatile int polls;
    private boolean closed;

    public Waiter(int... watchedFds) throws IOException {
        long fd = Syscall.EVENTFD2.call(0, Syscall.CLOEXEC | Syscall.NONBLOCK, 0);
        eventFd = (int) Syscall.check(fd, "open an eventfd");
        memory.bytes().putLong(ONE, 1);
        watch(eventFd);
        for (int watchedFd : watchedFds) {
            watch(watchedFd);
        }
    }

    /** For one thread at a time. It counts from the next sleep, and the descriptor must stay open from then on. */
    public void watch(int fd) {
        int at = POLLS + polls * POLL_BYTES;
        memory.bytes().putInt(at, fd).putShort(at + 4, POLLIN);
        polls = 1 + (at - POLLS) / POLL_BYTES;
    }

    /** The timeout is exact to the kernel's timer slack, 50 µs by default. */
    public void await(long timeoutNs) {
        await(polls, timeoutNs);
    }

    /** Only {@link #wake} ends it early. */
    public void nap(long timeoutNs) {
        await(1, timeoutNs);
    }

    private void await(int watched, long timeoutNs) {
        memory.bytes().putLong(TIMEOUT, timeoutNs / Timing.SECOND).putLong(TIMEOUT + 8, timeoutNs % Timing.SECOND);
        Syscall.PPOLL.call(memory.address() + POLLS, watched, memory.address() + TIMEOUT);
        if (memory.bytes().getShort(POLLS + 6) != 0) {
            Syscall.READ.call(eventFd, memory.address() + DISCARD, Long.BYTES);
        }
    }

    /** For any thread. The lock keeps a late caller from writing to a descriptor that has been reused, and holds up no other. */
    public void wake() {
        closing.readLock().lock();
        try {
            if (!closed) {
                Syscall.WRITE.call(eventFd, memory.address() + ONE, Long.BYTES);
            }
        } finally {
            closing.readLock().unlock();
        }
    }

    @Override
    public void close() {
        closing.writeLock().lock();
        try {
            closed = true;
        } finally {
            closing.writeLock().unlock();
        }
        Syscall.CLOSE.call(eventFd, 0, 0);
    }
}
