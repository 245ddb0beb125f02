package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Frame;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a listener tells its application, on the thread that runs it. An exception from here is logged, and costs only that event. */
public interface ListenerEvents {
    /**
     * Plays a frame. Frames come in strictly rising (grant, sequence), each less than 400 ms after its capture. Time
     * spent in here counts against the frames that wait.
     */
    void onFrame(Frame frame);

    /** The state or its cause has changed. Each refusal of a join shows here, even if its cause is the last one's. */
    default void onState(ListenerState state, Cause cause) {}

    /** A join was acknowledged, or the listener has moved to another server. */
    default void onSeated(Seating seating) {}

    /** What is known of the speaker has changed. A speaker who is lost shows here within about 2.5 s. */
    default void onSpeaker(SpeakerState speaker) {}

    /**
     * For an application that plays the frames live through a buffer: what it has made of them, which goes into the listener's
     * reports. Without it, they count each lost frame as concealed, and end the delay at {@link #onFrame}.
     */
    default @Nullable SoundFigures sound() {
        return null;
    }

    /** It is asked after each datagram of audio, so it must be quick. */
    default FrameUse frameUse() {
        return FrameUse.KEPT;
    }

    /** Whether {@link #onSpeakerNamed} is wanted, which costs a question to the server for each speaker. It is asked once. */
    default boolean wantsSpeakerNames() {
        return false;
    }

    /** Whose the frames of this grant are. It follows the first of them. The name is empty if the relay cannot tell. */
    default void onSpeakerNamed(long grant, String participant) {}

    /**
     * Whether a stage is to come voice by voice, to {@link #onVoice}, and not as the relay's mix. A main room's comes mixed all the
     * same, unless the token is a speaker's. It is asked once.
     */
    default boolean wantsVoices() {
        return false;
    }

    /**
     * Plays a frame of one voice of a stage. The frame's {@code grant()} stands for that voice's stay on the stage, and each voice's
     * frames keep the promises of {@link #onFrame}. Give each a decoder and a {@link Playout} of its own, and add up their sound.
     */
    default void onVoice(Voice voice, Frame frame) {}

    /** Which voices are talking in a stage's mix has changed. It follows the frame that says so. */
    default void onTalking(List<String> participants) {}

    /** Whether {@link #onMessage} is wanted. It is asked once. */
    default boolean wantsMessages() {
        return false;
    }

    /** Each sender's messages come in order and at most once, as they arrive. A newcomer first gets those that are retained. */
    default void onMessage(RoomMessage message) {}

    /** So many of the sender's messages, from this place in its order, could not be had within 5 s. */
    default void onMessagesMissed(MessageSender sender, long count) {}

    /** For an application that holds messages back: all of this speaker's may now be handed over until this later time. */
    default void onVouched(MessageSender sender, long untilNs) {}

    /** Whether {@link #onListenerCount} is wanted. It is asked once. */
    default boolean wantsListenerCount() {
        return false;
    }

    /** About how many listen to the room has changed. It comes at most about once a second. */
    default void onListenerCount(int listeners) {}
    /** Whether {@link #onReactions} is wanted. It is asked once. */
    default boolean wantsReactions() {
        return false;
    }

    /** The room's running total of each of its reactions. It comes about once a second while they change, and none ever falls. */
    default void onReactions(Map<String, Long> totals) {}

    /** The backend has lowered this listener's hand, or the listener has had no seat for a minute. It may be raised again. */
    default void onHandLowered() {}
}
