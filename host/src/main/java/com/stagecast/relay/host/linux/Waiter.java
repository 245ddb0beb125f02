package com.stagecast.relay.host.linux;

import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;

/** Lets one thread sleep until a descriptor is readable, a time has passed, or another thread wakes it. */
public final class Waiter implements AutoCloseable {
    private static final short POLLIN = 1;
    private static final int WAKE_POLL = 0;
    private static final int WATCHED_POLL = 8;
    private static final int TIMEOUT = 16;
    private static final int ONE = 32;
    private static final int DISCARD = 40;

    private final Memory memory = Memory.allocate(48);
    private final int eventFd;
    private boolean closed;

    public Waiter(int watchedFd) throws IOException {
        long fd = Syscall.EVENTFD2.call(0, Syscall.CLOEXEC | Syscall.NONBLOCK, 0);
        eventFd = (int) Syscall.check(fd, "open an eventfd");
        memory.bytes().putInt(WAKE_POLL, eventFd).putShort(WAKE_POLL + 4, POLLIN);
        memory.bytes().putInt(WATCHED_POLL, watchedFd).putShort(WATCHED_POLL + 4, POLLIN);
        memory.bytes().putLong(ONE, 1);
    }

    /** The timeout is exact to the kernel's timer slack, 50 µs by default. */
    public void await(long timeoutNs) {
        memory.bytes().putLong(TIMEOUT, timeoutNs / Timing.SECOND).putLong(TIMEOUT + 8, timeoutNs % Timing.SECOND);
        Syscall.PPOLL.call(memory.address(), 2, memory.address() + TIMEOUT);
        if (memory.bytes().getShort(WAKE_POLL + 6) != 0) {
            Syscall.READ.call(eventFd, memory.address() + DISCARD, Long.BYTES);
        }
    }

    /** For any thread. The lock keeps a late caller from writing to a descriptor that has been reused. */
    public synchronized void wake() {
        if (!closed) {
            Syscall.WRITE.call(eventFd, memory.address() + ONE, Long.BYTES);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        Syscall.CLOSE.call(eventFd, 0, 0);
    }
}
