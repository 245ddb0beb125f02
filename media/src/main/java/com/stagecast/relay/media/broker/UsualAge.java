package com.stagecast.relay.media.broker;

import com.stagecast.relay.protocol.wire.Timing;

/** How old a voice's frames have lately been when they reached this broker. */
final class UsualAge {
    private static final int OVER_FRAMES = 100;

    /** Fewer may be only a part of an encoder's burst. */
    private static final int LEAST_FRAMES = 25;

    private int frames;
    private long meanNs;

    void add(long ageNs) {
        frames = Math.min(frames + 1, OVER_FRAMES);
        meanNs += (ageNs - meanNs) / frames;
    }

    /** 0 until it is known. */
    int ms() {
        return frames < LEAST_FRAMES ? 0 : (int) Math.ceilDiv(meanNs, Timing.MS);
    }
}
