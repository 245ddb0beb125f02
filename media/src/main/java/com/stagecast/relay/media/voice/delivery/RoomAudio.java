package com.stagecast.relay.media.voice.delivery;

/** A room's audio on one thread, as the listeners of that thread use it. */
public interface RoomAudio {
    Broadcast broadcast();

    /** Has the broadcast ticked by the given time. */
    void wake(long byNs);
}
