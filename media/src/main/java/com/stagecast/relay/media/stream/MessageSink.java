package com.stagecast.relay.media.stream;

import com.stagecast.relay.media.message.RoomLog;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.wire.Lane;
import org.jspecify.annotations.Nullable;

/** Takes what comes with a room's frames. What one lane loses is asked for again, into the room's log. */
public interface MessageSink {
    /** Null if the room's messages are not to be taken now. */
    @Nullable
    RoomLog log(long room);

    /**
     * Takes a message that is new to the log, a manifest that the log has just taken, or a value. Messages are dated on this machine's
     * clock, and may be out of order. Only the log knows a sender's name, and for how long a speaker is vouched for.
     */
    void onItem(long room, Lane lane, RoomItem item);

    /** How many listeners have their seat from here on down. */
    default int seated(long room) {
        return 0;
    }

    /** Whether any of them wants the room's count of listeners. */
    default boolean wantsCount(long room) {
        return false;
    }
}
