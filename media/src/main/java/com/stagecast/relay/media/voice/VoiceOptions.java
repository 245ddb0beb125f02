package com.stagecast.relay.media.voice;

import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.media.voice.load.PacketBudget;

/**
 * How a voice server sends.
 *
 * @param framesPerDatagram 1 to 6, for a benchmark or a network with a known limit, or 0 to bundle by load
 * @param shards how many threads serve the native listeners. With 1, the hub's own does
 * @param packetsPerSecond the most that its network allows, or 0 if that is not known
 */
public record VoiceOptions(int framesPerDatagram, int shards, int packetsPerSecond) {
    public static final int MOST_FRAMES = Pace.MOST_FRAMES;
    public static final VoiceOptions DEFAULT = new VoiceOptions(0);

    public VoiceOptions(int framesPerDatagram) {
        this(framesPerDatagram, 1);
    }

    public VoiceOptions(int framesPerDatagram, int shards) {
        this(framesPerDatagram, shards, 0);
    }

    public VoiceOptions {
        if (framesPerDatagram < 0 || framesPerDatagram > MOST_FRAMES) {
            throw new IllegalArgumentException("frames per datagram must be 1 to 6, not " + framesPerDatagram);
        }
    }

    PacketBudget packets() {
        return packetsPerSecond > 0
                ? PacketBudget.of(packetsPerSecond)
                : framesPerDatagram == 0 ? PacketBudget.USUAL : PacketBudget.NONE;
    }
}
