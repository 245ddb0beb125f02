package com.stagecast.relay.media.voice;

import com.stagecast.relay.media.voice.load.Pace;

/**
 * How a voice server sends.
 *
 * @param framesPerDatagram 1 to 6, for a benchmark or a network with a known limit, or 0 to bundle by load
 * @param shards how many threads serve the native listeners. With 1, the hub's own does
 */
public record VoiceOptions(int framesPerDatagram, int shards) {
    public static final int MOST_FRAMES = Pace.MOST_FRAMES;
    public static final VoiceOptions DEFAULT = new VoiceOptions(0);

    public VoiceOptions(int framesPerDatagram) {
        this(framesPerDatagram, 1);
    }

    public VoiceOptions {
        if (framesPerDatagram < 0 || framesPerDatagram > MOST_FRAMES) {
            throw new IllegalArgumentException("frames per datagram must be 1 to 6, not " + framesPerDatagram);
        }
    }
}
