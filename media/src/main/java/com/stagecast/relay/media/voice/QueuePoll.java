package com.stagecast.relay.media.voice;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.Arrays;

/** Turns listeners' reports of how long their audio is queued into the delay that two thirds of them share. */
final class QueuePoll {
    /** Listeners in trouble ping more often, so each one's word counts only after about the usual interval. */
    static final long REPORT_NS = 2850 * Timing.MS;

    private static final long SHORTEST_ROUND_NS = 250 * Timing.MS;
    private static final int FEWEST_REPORTS = 16;

    /** A draining queue is known by this much between rounds. */
    private static final int FALL_MS = 10;

    private final int[] reports = new int[128]; // the newest of the round
    private int count;
    private long roundNs;
    private int sharedMs;
    private boolean falling;

    /** Says whether this report has ended a round, so that there is a new result. */
    boolean add(int queuedMs, long nowNs) {
        if (nowNs - roundNs >= REPORT_NS) {
            count = 0; // or a few listeners would be heard again and again
        }
        roundNs = count == 0 ? nowNs : roundNs;
        reports[count++ % reports.length] = queuedMs;
        if (count < FEWEST_REPORTS || nowNs - roundNs < SHORTEST_ROUND_NS) {
            return false;
        }
        int kept = Math.min(count, reports.length);
        Arrays.sort(reports, 0, kept);
        falling = reports[kept / 3] <= sharedMs - FALL_MS;
        sharedMs = reports[kept / 3];
        count = 0;
        return true;
    }

    int sharedMs() {
        return sharedMs;
    }

    boolean isFalling() {
        return falling;
    }
}
