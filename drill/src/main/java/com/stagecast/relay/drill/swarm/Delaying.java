package com.stagecast.relay.drill.swarm;

/** A machine that may only put a datagram aside, and then needs no tick until that is due. */
public interface Delaying {
    /** For how long it put the last datagram aside: 0 if it acted on it, and {@link Long#MAX_VALUE} if it lost it. */
    long delayNs();

    /**
     * Reads what it has put aside, and returns anything that depends on that. Done for many in a row, their waits for
     * memory overlap.
     */
    int fetch();
}
