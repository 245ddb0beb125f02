package com.stagecast.relay.drill.meet;

import org.jspecify.annotations.Nullable;

/**
 * What a machine tells the meeting, a few times a second. Each one says everything, so a lost one does no harm.
 *
 * @param plans must be the same on all machines
 * @param round of the last {@link Notice} that it got
 * @param detail what it still waits for, or why it ended
 * @param speed as measured in this round
 * @param records its files of this round as a zip archive, once it has ended
 */
@SuppressWarnings("ArrayRecordComponent") // it is only sent
record CheckIn(
        long plans,
        String address,
        int round,
        State state,
        String detail,
        @Nullable Speed speed,
        byte @Nullable [] records) {
    /** How far a machine has come in a round. */
    enum State {
        FREE,
        STARTING,
        READY,
        PLAYED,
        ENDED
    }
}
