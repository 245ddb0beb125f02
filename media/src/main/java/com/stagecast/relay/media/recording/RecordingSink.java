package com.stagecast.relay.media.recording;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.wire.FrameBuffer;

/** Takes what recorders are sent of a room, besides its live audio. */
public interface RecordingSink {
    RecordingSink IGNORED = new RecordingSink() {};

    /** A frame that names its recording, and is not to be played. The buffer is only lent. */
    default void onRecordedFrame(long room, FrameBuffer frame) {}

    /** Whose a grant's frames are. */
    default void onHolder(long room, long grant, String speaker) {}

    /** The sender is the neighbour that made it or passed it on. */
    default void onReport(long room, AirReport report, Link sender) {}
}
