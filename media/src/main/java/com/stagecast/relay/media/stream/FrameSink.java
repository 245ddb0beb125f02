package com.stagecast.relay.media.stream;

import com.stagecast.relay.media.recording.RecordingSink;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import org.jspecify.annotations.Nullable;

/** Takes frames as they arrive: young enough, but perhaps twice and in any order. The buffer is only lent. */
public interface FrameSink {
    void onFrame(long room, FrameBuffer frame);

    /** A frame that is too old to be played, or counts as that because its sender's clock is not known yet. */
    default void onLateFrame(long room, FrameBuffer frame, boolean isDated) {}

    default RecordingSink recordings() {
        return RecordingSink.IGNORED;
    }

    /** Null if it takes no messages. */
    default @Nullable MessageSink messages() {
        return null;
    }

    /** The lane's broker has just said that the room's floor holder is connected. */
    void onSpeakerPresent(long room, Lane lane);

    /** About how many listen to the room from here on down, which a broker weighs when it cannot carry all. */
    int listeners(long room);

    /** The {@link Forms} that are needed from here on down. */
    default int forms(long room) {
        return Forms.MIX;
    }

    /** Whether it is to be given the frames of a stage's {@link Track}s too. */
    default boolean takesTracks() {
        return false;
    }
}
