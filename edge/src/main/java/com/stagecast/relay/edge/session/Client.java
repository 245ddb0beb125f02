package com.stagecast.relay.edge.session;

import com.stagecast.relay.protocol.wire.Reason;
import org.jspecify.annotations.Nullable;

/** Whoever asked for a {@link Session}. It is called on the voice server's thread. */
public interface Client {
    /** The answer is an SDP for a WebRTC client, and empty for any other. */
    void onOpened(Session session, String answer);

    /** Its status has changed in a way that should not wait. */
    default void onChanged() {}

    /** It is asked what it has heard lately. */
    default void onSurvey() {}

    /**
     * The session was refused, or is over. There is no reason if the client itself left or was lost.
     *
     * @param retryMs how long to wait before asking again, or 0 if the server has no advice
     */
    void onEnded(@Nullable Reason reason, int retryMs);
}
