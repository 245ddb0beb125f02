package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Finds the sound that a stage's second mixer has in common with the first. One that is only cut off from the other broker is heard
 * until its successor's first frame arrives, and over a slower lane that frame is of an earlier moment. Both date a frame by its voices.
 */
public final class MixOverlap {
    /** Times that are further apart have nothing to do with the takeover, as after a step of the clock. */
    private static final long LONGEST_NS = 2 * Timing.MAX_AGE_NS;

    private long grant;
    private long sequence;
    private long endNs;
    private boolean isTakeover;
    private long heardUntilNs;

    /** Takes a stage's frames in their order, and says whether another mixer has played this one's time. */
    public boolean repeats(FrameHead frame) {
        if (frame.grant() != grant) {
            isTakeover = false;
        } else if (frame.sequence() != sequence + 1
                && frame.sequence() / Checkpoint.STEP != sequence / Checkpoint.STEP) {
            heardUntilNs = isTakeover ? Math.max(heardUntilNs, endNs) : endNs;
            isTakeover = true;
        }
        grant = frame.grant();
        sequence = frame.sequence();
        endNs = frame.captureNs() + frame.durationUs() * 1000L;
        isTakeover &= Math.abs(heardUntilNs - frame.captureNs()) <= LONGEST_NS;
        return isTakeover && frame.captureNs() < heardUntilNs;
    }
}
