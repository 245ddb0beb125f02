package com.stagecast.relay.media.stream;

import com.stagecast.relay.protocol.wire.Frame;

/** Takes frames as they arrive: young enough, but perhaps twice and in any order. */
public interface FrameSink {
    void onFrame(long room, Frame frame);
}
