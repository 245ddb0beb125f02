package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Notices a mark that keeps fresh audio out. Brokers that lose each other may each air another source of one speaker, and
 * the one with the higher numbers may then end. Whoever is left with its mark says so, and a broker numbers the other above it.
 */
public final class StuckMark {
    /** Longer than any frame, so the source that set the mark has missed its turn. */
    private static final long STUCK_AFTER_NS = 130 * Timing.MS;

    private static final long REPEAT_NS = 50 * Timing.MS;

    private Mark watched = Mark.NONE;
    private long tellAtNs;

    /** Takes each frame that comes in time, and says whether to tell of the mark now. */
    public boolean isToBeTold(Mark mark, FrameHead frame, long nowNs) {
        if (!mark.isFarAbove(frame)) {
            return false;
        }
        if (!mark.equals(watched)) {
            watched = mark;
            tellAtNs = nowNs + STUCK_AFTER_NS;
        }
        if (nowNs < tellAtNs) {
            return false;
        }
        tellAtNs = nowNs + REPEAT_NS;
        return true;
    }
}
