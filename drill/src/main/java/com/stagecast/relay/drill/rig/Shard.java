package com.stagecast.relay.drill.rig;

/** One thread of simulated clients. */
public interface Shard {
    /** Runs a task on this thread at a time on the drill's clock, or soon if that has passed. Any thread. */
    void at(long timeNs, Runnable task);

    /**
     * Gives a client an address of its own. Call it on this thread.
     *
     * @param seed of its link's draws
     * @param wallOffsetMs how wrong its wall clock is
     */
    Device open(long seed, LinkModel link, long wallOffsetMs, Device.Watcher watcher);

    /** The latest that this thread has run a timer since the last call: how far it fell behind. This thread only. */
    long takeLagNs();

    /** The longest that a newcomer's key exchange has waited for this thread since the last call. */
    default long takeKeyExchangeWaitNs() {
        return 0;
    }

    /** Datagrams that it has read too late since the last call spoil the run, unless its host stood still just then. */
    default void endPeriod(boolean hostStalled) {}

    /** Forgets how far it has fallen behind so far. This thread only. */
    default void startMeasuring() {
        takeLagNs();
    }
}
