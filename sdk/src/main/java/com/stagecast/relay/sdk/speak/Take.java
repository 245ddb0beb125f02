package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.speak.Sent;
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
    private long sentGrant;
    private long firstSent;
    private long lastSent;
    private long sentUntilNs;

    Take(long firstCount) {
        nextCount = firstCount;
    }

    long nextCount() {
        return nextCount;
    }

    Sent sent() {
        return new Sent(sentGrant, firstSent, lastSent, Math.max(0, sentUntilNs / 1000));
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
    void skip(long grant, long base, long nowNs) {
        sentUntilNs = nowNs;
        use(grant, base, nextCount);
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
        boolean starts = use(grant, base, count);
        nextMediaUs = mediaUs + durationUs;
        sentUntilNs = captureNs + durationUs * 1000L;
        return new Frame(grant, base + count, starts, mediaUs, durationUs, captureNs, Lane.A, level, payload);
    }

    /** Says whether that count starts a take. */
    private boolean use(long grant, long base, long count) {
        boolean starts = grant != lastGrant || base != lastBase;
        lastGrant = grant;
        lastBase = base;
        nextCount = count + 1;
        sentGrant = grant;
        firstSent = starts ? base + count : firstSent;
        lastSent = starts ? base + count : Math.max(lastSent, base + count);
        return starts;
    }
}
