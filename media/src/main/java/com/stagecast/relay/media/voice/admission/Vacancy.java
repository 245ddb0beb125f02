package com.stagecast.relay.media.voice.admission;

import com.stagecast.relay.core.admit.AdmissionQueue;

/**
 * Whom the server as a whole can take just now.
 *
 * @param hasSeat whether a seat is free for a newcomer
 * @param hasSeatElsewhere whether another server may have one
 * @param hasPlaceForStandby whether it can stand by for one more
 * @param joining how many joins wait for their commit
 * @param isCellRushed whether joins wait for time at any server of the cell
 * @param evenWaitNs how long joins would wait if the cell's servers shared them by their rates
 */
public record Vacancy(
        boolean hasSeat,
        boolean hasSeatElsewhere,
        boolean hasPlaceForStandby,
        int joining,
        boolean isCellRushed,
        long evenWaitNs) {
    /** Of an empty server that knows of no other. */
    public static final Vacancy AT_START = new Vacancy(true, false, true, 0, false, AdmissionQueue.LONGEST_WAIT_NS);
}
