package com.stagecast.relay.android;

import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.sdk.listen.Cause;

/**
 * All that a screen shows of a player.
 *
 * @param cause why it is still connecting, or why it has ended
 * @param speakerName the participant who was heard last, or empty
 */
public record PlayerStatus(Phase phase, Cause cause, SpeakerState speaker, String speakerName) {
    static final PlayerStatus PAUSED = of(Phase.PAUSED, Cause.NONE);

    public enum Phase {
        /** It is joining or reconnecting, and keeps trying. */
        CONNECTING,
        PLAYING,
        /** A call or another app has the sound for a while. It goes on by itself afterwards. */
        INTERRUPTED,
        /** It goes on only when it is told to play. */
        PAUSED,
        /** It was closed, or the relay has turned it away. */
        ENDED
    }

    /** Whether a button should offer to play, and not to pause. */
    public boolean isStopped() {
        return phase == Phase.PAUSED || phase == Phase.ENDED;
    }

    static PlayerStatus of(Phase phase, Cause cause) {
        return new PlayerStatus(phase, cause, SpeakerState.UNKNOWN, "");
    }
}
