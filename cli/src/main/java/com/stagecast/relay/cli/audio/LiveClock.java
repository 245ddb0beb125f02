package com.stagecast.relay.cli.audio;

import com.stagecast.relay.protocol.wire.Timing;

/**
 * Dates the packets of a live source by the least delay that any has come with, so that one which waited in a pipe keeps
 * its age. That delay is believed only once the source has kept to real time, which a backlog does not.
 */
final class LiveClock {
    private static final long UNKNOWN = Long.MAX_VALUE;

    /** Longer than a sound card gathers audio for. A delay that shifts by more than this belongs to another timeline. */
    static final long WINDOW_NS = 100 * Timing.MS;

    /** Two windows whose least delays are this close have kept to real time. */
    static final long JITTER_NS = 20 * Timing.MS;

    private int timeline;
    private long originNs = UNKNOWN;
    private long windowOriginNs = UNKNOWN;
    private long windowEndsNs = Long.MIN_VALUE;
    private long leastNs = UNKNOWN;
    private long leastBeforeNs = UNKNOWN;

    /**
     * Notes the packet that starts here on the source's timeline, and was read just now. Says whether it is in step. One
     * that is behind may turn out to have begun a new timeline, so it cannot be dated until a later one is in step.
     */
    boolean onRead(long startNs, long nowNs) {
        if (nowNs >= windowEndsNs) {
            endWindow();
            windowEndsNs = nowNs + WINDOW_NS;
        }
        long delayNs = nowNs - startNs;
        leastNs = Math.min(leastNs, delayNs);
        if (originNs != UNKNOWN) {
            boolean rushes = delayNs < windowOriginNs - WINDOW_NS;
            originNs = rushes ? UNKNOWN : Math.min(originNs, delayNs);
        }
        return originNs != UNKNOWN && delayNs - originNs <= WINDOW_NS;
    }

    /** When the packet that starts here was captured, if it belongs to the timeline of the last one that was in step. */
    long captureNs(long startNs) {
        return originNs + startNs;
    }

    /** Rises with each new timeline. */
    int timeline() {
        return timeline;
    }

    /** A source that is late and keeps to real time has paused, or has a slow clock. */
    private void endWindow() {
        boolean steady = leastBeforeNs != UNKNOWN && Math.abs(leastNs - leastBeforeNs) <= JITTER_NS;
        if (steady && (originNs == UNKNOWN || leastNs - originNs > WINDOW_NS)) {
            originNs = Math.min(leastNs, leastBeforeNs);
            timeline++;
        }
        windowOriginNs = originNs;
        leastBeforeNs = leastNs;
        leastNs = UNKNOWN;
    }
}
