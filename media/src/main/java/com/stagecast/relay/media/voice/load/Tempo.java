package com.stagecast.relay.media.voice.load;

/** How one transport's audio is bundled just now, in frames of 20 ms. */
public interface Tempo {
    /** Of how many frames in a row {@link #kept} are sent. */
    int cycle();

    int kept();

    /** How many frames of this length and size the transport can put into one bundle. */
    default long mostFrames(long frameNs, int frameBytes) {
        return Long.MAX_VALUE;
    }

    default boolean sheds() {
        return cycle() > Pace.MOST_FRAMES;
    }
}
