package com.stagecast.relay.player;

import com.stagecast.relay.sdk.speak.SpeakerEvents;

/** A speaker's events, on one thread that is not the sound's. An exception from here is logged, and costs only that event. */
public interface MicrophoneEvents extends SpeakerEvents {
    /** The device or the source of tokens has failed. The end follows, with the reason {@code UNAVAILABLE}. */
    default void onFailure(Exception cause) {}
}
