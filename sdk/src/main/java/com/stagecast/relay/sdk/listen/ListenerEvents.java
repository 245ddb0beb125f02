package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.wire.Frame;

/** What a listener tells its application, on the thread that runs it. */
public interface ListenerEvents {
    /**
     * Plays a frame. Frames come in strictly rising (grant, sequence), each less than 400 ms after its capture. Time
     * spent in here counts against the frames that wait.
     */
    void onFrame(Frame frame);

    /** The state or its cause has changed. Each refusal of a join shows here, even if its cause is the last one's. */
    default void onState(ListenerState state, Cause cause) {}

    /** A join was acknowledged, or the listener has moved to another server. */
    default void onSeated(Seating seating) {}
}
