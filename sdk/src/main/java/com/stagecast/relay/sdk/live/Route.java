package com.stagecast.relay.sdk.live;

/** What is known of the network between a source and its reader. Delay that lies there is never taken for a pause. */
public interface Route {
    /** For a source on this host. */
    Route NONE = (delayNs, originNs) -> 0;

    /**
     * Takes each sound's delay, and returns how much of it may lie on the route.
     *
     * @param originNs the delay of sound that has not waited
     */
    long shareOf(long delayNs, long originNs);

    /** Whether it is measured in a way that would show a queue on it. A delay that grows without one then comes from breaks in capture. */
    default boolean showsQueues() {
        return false;
    }
}
