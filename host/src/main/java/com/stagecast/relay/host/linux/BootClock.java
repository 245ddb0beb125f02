package com.stagecast.relay.host.linux;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * A node's clock: {@link System#nanoTime()}, plus the time for which the machine has been suspended since the process began.
 * That clock stops meanwhile, so a lease, a vote or a frame would wake as young as it fell asleep.
 */
public final class BootClock {
    /** The kernel takes far longer to stop its devices and start them again, and the monotonic clock counts that. */
    private static final long SHORTER_THAN_ANY_SUSPEND_NS = Timing.MS;

    private static final int CLOCK_BOOTTIME = 7;
    private static final ThreadLocal<Memory> TIMESPEC = ThreadLocal.withInitial(() -> Memory.allocate(2 * Long.BYTES));
    private static final BootClock SYSTEM = new BootClock(System::nanoTime, BootClock::bootNs);

    private final LongSupplier monotonic;
    private final LongSupplier sinceBoot;
    private final long aheadAtStartNs;
    private final AtomicLong sleptNs = new AtomicLong();
    private volatile long comparedNs;

    /** The order of the readings, here and in {@link #read}, keeps a thread that is held up between them from adding time. */
    BootClock(LongSupplier monotonic, LongSupplier sinceBoot) {
        this.monotonic = monotonic;
        this.sinceBoot = sinceBoot;
        var _ = sinceBoot.getAsLong(); // the first call is slow
        comparedNs = monotonic.getAsLong();
        aheadAtStartNs = sinceBoot.getAsLong() - comparedNs;
    }

    /** On any thread. */
    public static long nowNs() {
        return SYSTEM.read();
    }

    long read() {
        long awakeNs = monotonic.getAsLong();
        if (awakeNs - comparedNs >= SHORTER_THAN_ANY_SUSPEND_NS) {
            long aheadNs = sinceBoot.getAsLong() - monotonic.getAsLong();
            sleptNs.accumulateAndGet(aheadNs - aheadAtStartNs, Math::max);
            comparedNs = awakeNs;
        }
        return awakeNs + sleptNs.get();
    }

    private static long bootNs() {
        Memory timespec = TIMESPEC.get();
        Syscall.CLOCK_GETTIME.call(CLOCK_BOOTTIME, timespec.address(), 0);
        return timespec.bytes().getLong(0) * Timing.SECOND + timespec.bytes().getLong(Long.BYTES);
    }
}
