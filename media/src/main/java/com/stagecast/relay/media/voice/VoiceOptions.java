package com.stagecast.relay.media.voice;

/**
 * How a voice server sends.
 *
 * @param framesPerDatagram 1, 2 or 3 for a benchmark, or 0 to bundle by load
 */
public record VoiceOptions(int framesPerDatagram) {
    public static final VoiceOptions DEFAULT = new VoiceOptions(0);

    public VoiceOptions {
        if (framesPerDatagram < 0 || framesPerDatagram > Bundling.MAX_FRAMES) {
            throw new IllegalArgumentException("frames per datagram must be 1, 2 or 3, not " + framesPerDatagram);
        }
    }
}
