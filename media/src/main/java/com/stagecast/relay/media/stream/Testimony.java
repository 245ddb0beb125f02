package com.stagecast.relay.media.stream;

import com.stagecast.relay.protocol.wire.FrameBuffer;

/** Takes what brokers tell recorders of a recorded room, besides its audio. */
public interface Testimony {
    Testimony IGNORED = new Testimony() {};

    /** One of the last frames of a take that has stopped. It is not to be played, and the buffer is only lent. */
    default void onLastFrame(long room, FrameBuffer frame) {}

    /** Whose a grant's frames are. */
    default void onHolder(long room, long grant, String speaker) {}

    default void onAccount(long room, Account account) {}
}
