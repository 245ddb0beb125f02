package com.stagecast.relay.media.stream;

import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;

/** Takes frames as they arrive: young enough, but perhaps twice and in any order. The buffer is only lent. */
public interface FrameSink {
    void onFrame(long room, FrameBuffer frame);

    /** A frame that is too old to be played. */
    default void onLateFrame(long room, FrameBuffer frame) {}

    /** A broker repeats the last frame of a source that has stopped in a recorded room. It is not to be played. */
    default void onLastFrame(long room, FrameBuffer frame) {}

    /** A broker says whose a grant's frames are in a recorded room. */
    default void onHolder(long room, long grant, String speaker) {}

    /** The lane's broker has dropped some of what a recorded room's holder sent, without reading it. */
    default void onShed(long room, Lane lane) {}

    /** The lane's broker has just said that the room's floor holder is connected. */
    void onSpeakerPresent(long room, Lane lane);

    /** About how many listen to the room from here on down, which a broker weighs when it cannot carry all. */
    int listeners(long room);
}
