package com.stagecast.relay.drill.rig.real;

import com.stagecast.relay.drill.fault.Timer;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The drill's clock in real time, and the timers of the thread that runs it. */
public final class Director implements Timer {
    public static final long SLEW_NS = 2 * Timing.SECOND;

    private static final long LONGEST_STEP_NS = 100 * Timing.MS;

    private final Agenda agenda = new Agenda();
    private volatile Slew slew = Slew.fixedAt(System.nanoTime());
    private volatile @Nullable Thread thread;

    /** The clock's zero, which moves evenly from one value to another in the second after {@code startNs}. */
    private record Slew(long fromNs, long toNs, long startNs) {
        static Slew fixedAt(long zeroNs) {
            return new Slew(zeroNs, zeroNs, zeroNs);
        }

        long zeroAt(long nanoTime) {
            return fromNs + (toNs - fromNs) * Math.clamp(nanoTime - startNs, 0, Timing.SECOND) / Timing.SECOND;
        }
    }

    /** Sets the clock, before anything is scheduled by it: it reads 0 when {@link System#nanoTime} reads this. */
    public void setZero(long nanoTime) {
        slew = Slew.fixedAt(nanoTime);
    }

    /** Where the zero is, or is moving to. */
    public long zeroNs() {
        return slew.toNs();
    }

    /**
     * Moves the zero of a running clock that way, by up to 100 ms, so gently that it never runs backwards. That begins a second
     * from now, when every thread has seen it, and must not be called again for {@link #SLEW_NS}.
     */
    public void slewTo(long nanoTime) {
        long fromNs = zeroNs();
        slew = new Slew(
                fromNs,
                fromNs + Math.clamp(nanoTime - fromNs, -LONGEST_STEP_NS, LONGEST_STEP_NS),
                System.nanoTime() + Timing.SECOND);
    }

    @Override
    public long nowNs() {
        long nanoTime = System.nanoTime();
        return nanoTime - slew.zeroAt(nanoTime);
    }

    @Override
    public void at(long timeNs, Runnable task) {
        if (agenda.add(timeNs, task)) {
            LockSupport.unpark(thread);
        }
    }

    public void runUntil(long timeNs) {
        thread = Thread.currentThread();
        for (long nowNs = nowNs(); nowNs < timeNs; nowNs = nowNs()) {
            if (Thread.interrupted()) {
                throw new IllegalStateException("the drill was interrupted");
            }
            Runnable due = agenda.takeDue(nowNs);
            if (due != null) {
                due.run();
            } else {
                LockSupport.parkNanos(Math.min(agenda.nextNs(), timeNs) - nowNs);
            }
        }
    }
}
