package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.speak.Cue;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reason;

/** What a speaker tells its application, on the speaker's thread. */
public interface SpeakerEvents {
    /** The floor is now held under this grant, or, with 0, is no longer held. */
    default void onFloor(long grant) {}

    /**
     * A hand-off is cued for this time, on {@link System#nanoTime()}: show a countdown. {@link Cue#NONE} follows when it
     * is over or withdrawn. Only {@link #onFloor} says when to speak.
     */
    default void onCue(Cue cue, long atNs) {}

    /** How many of the two lanes are connected. With none, the speaker keeps trying. */
    default void onLanes(int connected) {}

    /** Whether {@link #onOtherVoices} is wanted. It is asked once. */
    default boolean wantsOtherVoices() {
        return false;
    }

    /** While this participant is on the room's stage: the next Opus frame of the mix without their own voice. */
    default void onOtherVoices(Frame frame) {}

    /** The speaker has stopped: for good, unless its token has expired and is renewed. */
    default void onEnded(Reason reason) {}
}
