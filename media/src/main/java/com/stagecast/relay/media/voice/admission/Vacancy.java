package com.stagecast.relay.media.voice.admission;

/**
 * Whom the server as a whole can take just now.
 *
 * @param hasSeat whether a newcomer can expect a seat, and would not harm those who are seated
 * @param hasSeatElsewhere whether another server may have one
 * @param hasIdlePeers whether many others would take a newcomer at once
 * @param hasPlaceForStandby whether it can stand by for one more
 * @param joining how many joins wait for their commit
 * @param isCellRushed whether joins wait for time at any server of the cell
 * @param handOverNs the wait beyond which a join does better at another server
 */
public record Vacancy(
        boolean hasSeat,
        boolean hasSeatElsewhere,
        boolean hasIdlePeers,
        boolean hasPlaceForStandby,
        int joining,
        boolean isCellRushed,
        long handOverNs) {
    /** Of an empty server that knows of no other. */
    public static final Vacancy AT_START = new Vacancy(true, false, false, true, 0, false, Long.MAX_VALUE);
}
