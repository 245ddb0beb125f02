package com.stagecast.relay.drill.swarm;

/** A machine that may only put a datagram aside, and then needs no tick until that is due. */
public interface Delaying {
    /** For how long it put the last datagram aside: 0 if it acted on it, and {@link Long#MAX_VALUE} if it lost it. */
    long delayNs();
}
