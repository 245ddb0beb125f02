package com.stagecast.relay.media.voice.local;

import com.stagecast.relay.protocol.wire.Reason;

/** Tells an edge what becomes of a seat. */
public interface SeatEvents {
    /** The pass resumes this listener on another server of the cell. It is not sealed: keep it from clients. */
    void onSeated(long room, String participant, byte[] pass);

    /** This server stands by for it. */
    default void onStandingBy(long room, String participant) {}

    /** Whether a standby is being sent audio. */
    default boolean isCovered() {
        return false;
    }

    /** It was refused or has ended. The delay is 0 if trying again will not help. */
    void onEnded(Reason reason, int retryMs);

    /** The listener is to be asked what it has got. Its answer goes to {@link LocalListeners#onReport}. */
    default void onSurvey() {}

    /** The listener should reconnect elsewhere. This repeats until it has left. */
    default void onMove(boolean leaveCell) {}
}
