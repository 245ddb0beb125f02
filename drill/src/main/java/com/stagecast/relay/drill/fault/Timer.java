package com.stagecast.relay.drill.fault;

/** The drill's clock, and the director's timers. */
public interface Timer {
    /** On any thread: 0 when the cluster became ready, and the same on every host. */
    long nowNs();

    /** Has the director run a task at a time, or soon if that has passed. May be called on any thread. */
    void at(long timeNs, Runnable task);
}
