package com.stagecast.relay.edge.session;

import com.stagecast.relay.protocol.env.Env;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Tasks for later, on a machine's thread. None can be cancelled: a task checks whether it is still wanted. */
public final class Timers {
    private final Env env;
    private final PriorityQueue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::atNs));

    private record Timer(long atNs, Runnable task) {}

    public Timers(Env env) {
        this.env = env;
    }

    public void after(long delayNs, Runnable task) {
        timers.add(new Timer(env.nowNs() + delayNs, task));
    }

    /** Runs what is due, and returns when the next task is. */
    public long onTick(long nowNs) {
        while (!timers.isEmpty() && timers.element().atNs() <= nowNs) {
            timers.remove().task().run();
        }
        return timers.isEmpty() ? Long.MAX_VALUE : timers.element().atNs();
    }
}
