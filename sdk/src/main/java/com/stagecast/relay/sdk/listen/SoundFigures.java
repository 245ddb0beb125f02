package com.stagecast.relay.sdk.listen;

/** What a player has made of a listener's frames so far. */
public interface SoundFigures {
    /** Sound that was decoded. */
    long playedNs();

    /** Sound that was made up, where a frame was lost or late. */
    long concealedNs();

    /** From the last frame's capture until it went to the device. */
    long delayNs();
}
