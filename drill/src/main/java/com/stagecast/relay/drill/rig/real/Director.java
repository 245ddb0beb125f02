package com.stagecast.relay.drill.rig.real;

import com.stagecast.relay.drill.fault.Timer;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The drill's clock in real time, and the timers of the thread that runs it. */
public final class Director implements Timer {
    private final Agenda agenda = new Agenda();
    private volatile long zeroNs = System.nanoTime();
    private volatile @Nullable Thread thread;

    /** Sets the clock, before anything is scheduled by it: it reads 0 when {@link System#nanoTime} reads this. */
    public void setZero(long nanoTime) {
        zeroNs = nanoTime;
    }

    @Override
    public long nowNs() {
        return System.nanoTime() - zeroNs;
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
