package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Finds another source of a speaker that has the higher numbers, but lags far behind the one that is being played. Its frames bring
 * only sound that has been heard, and to count them would shut out the source that is in time.
 */
public final class LateRivals {
    /** A rival that lags less goes first, since lanes may be 100 ms apart. That costs a gap as long as its lag. */
    private static final long LONGEST_LAG_NS = 120 * Timing.MS;

    private long grant;
    private long sequence;
    private long captureNs;

    public void onPlayed(FrameHead frame) {
        grant = frame.grant();
        sequence = frame.sequence();
        captureNs = frame.captureNs();
    }

    public boolean sent(FrameHead frame) {
        return frame.grant() == grant
                && frame.sequence() - sequence >= Overlap.SOURCES_APART
                && captureNs - frame.captureNs() > LONGEST_LAG_NS;
    }
}
