package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Finds the sound that a speaker's next source has in common with the last. One that is only cut off from the other broker is heard
 * until its successor's first frame arrives, and that frame may be of an earlier moment.
 */
public final class Overlap {
    /** Times that are further apart have nothing to do with the takeover, as after a step of the clock. */
    private static final long LONGEST_NS = 2 * Timing.MAX_AGE_NS;

    /** A broker leaves at least this many sequences clear between two sources. */
    static final long SOURCES_APART = 1 << 24;

    private long grant;
    private long sequence;
    private long endUs;
    private long endNs;
    private boolean isTakeover;
    private long heardUntilNs;

    /** Takes frames in their order, and says whether another source has played this one's time. */
    public boolean repeats(FrameHead frame) {
        // Twins share a timeline, and a source that is only numbered anew goes on with its own. Either says more than
        // dates do.
        if (frame.grant() != grant || TwinProgress.isOfTwins(frame)) {
            isTakeover = false;
        } else if (Math.abs(frame.sequence() - sequence) >= SOURCES_APART && frame.mediaUs() != endUs) {
            heardUntilNs = isTakeover ? Math.max(heardUntilNs, endNs) : endNs;
            isTakeover = true;
        }
        grant = frame.grant();
        sequence = frame.sequence();
        endUs = frame.mediaUs() + frame.durationUs();
        endNs = frame.captureNs() + frame.durationUs() * 1000L;
        isTakeover &= Math.abs(heardUntilNs - frame.captureNs()) <= LONGEST_NS;
        return isTakeover && frame.captureNs() < heardUntilNs;
    }
}
