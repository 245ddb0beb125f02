package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.speak.Cast;
import com.stagecast.relay.protocol.speak.LeftOff;
import com.stagecast.relay.protocol.wire.Frame;

/** What brokers send a source that is part of a stage. Each lane brings its own copy. */
public interface StageEvents {
    default void onCast(int lane, Cast cast) {}

    default void onLeftOff(LeftOff leftOff) {}

    /** See {@link com.stagecast.relay.protocol.speak.SpeakMessage#VOICE}. */
    void onVoice(long id, Frame frame);
}
