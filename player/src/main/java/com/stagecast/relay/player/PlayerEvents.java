package com.stagecast.relay.player;

import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerState;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What a player tells its application, on one thread that is not the sound's. An exception from here is logged, and costs only that event. */
public interface PlayerEvents extends MessageEvents {
    /** As for a listener, except that an expired token ends the player only if its source gives no newer one. */
    default void onState(ListenerState state, Cause cause) {}

    /** What is known of the speaker has changed. */
    default void onSpeaker(SpeakerState speaker) {}

    /** The voice now is this participant's. The name is empty if the relay could not tell. */
    default void onSpeakerNamed(String participant) {}

    /** Which voices of the room's stage are talking has changed. */
    default void onTalking(List<String> participants) {}

    /**
     * A thread for {@link #onMessage} and {@link #onMessagesMissed}, such as a user interface's, or null for that of the other events.
     * Prefer it to passing a message on yourself, since a speaker's fence is checked just before the call. It is asked once.
     */
    default @Nullable Executor messageThread() {
        return null;
    }

    /** Keep the newest as you would a token, and start with it if the application is killed. */
    default void onResumption(String resumption) {}

    /** The device or the source of tokens has failed. {@code ENDED} with the cause {@code FAILED} follows. */
    default void onFailure(Exception cause) {}
}
