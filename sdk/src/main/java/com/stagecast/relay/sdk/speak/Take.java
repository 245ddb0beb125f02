package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;

/** Numbers a speaker's frames, and places them on a timeline on which silences keep their length. */
final class Take {
    /** A frame captured this much later than the last one ended follows a silence. Less is the caller's jitter. */
    private static final long SILENCE_US = 15_000;

    private long nextCount;
    private long originNs;
    private long nextMediaUs = -1;
    private long lastGrant;
    private long lastBase;

    Take(long firstCount) {
        nextCount = firstCount;
    }

    long nextCount() {
        return nextCount;
    }

    long mediaUs(long captureNs) {
        if (nextMediaUs < 0) {
            originNs = captureNs;
            return 0;
        }
        long byClockUs = (captureNs - originNs) / 1000;
        return byClockUs - nextMediaUs >= SILENCE_US ? byClockUs : nextMediaUs;
    }

    /** A frame is lost before it is sent. It uses up its count, and the next does not claim to start the take. */
    void skip(long grant, long base) {
        lastGrant = grant;
        lastBase = base;
        nextCount++;
    }

    /** The next frame starts another. */
    void end() {
        lastGrant = 0;
    }

    Frame frame(
            long grant,
            long base,
            long count,
            long mediaUs,
            byte[] payload,
            int durationUs,
            long captureNs,
            int level) {
        boolean starts = grant != lastGrant || base != lastBase;
        lastGrant = grant;
        lastBase = base;
        nextCount = count + 1;
        nextMediaUs = mediaUs + durationUs;
        return new Frame(grant, base + count, starts, mediaUs, durationUs, captureNs, Lane.A, level, payload);
    }
}
