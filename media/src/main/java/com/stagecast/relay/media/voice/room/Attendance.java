package com.stagecast.relay.media.voice.room;

import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.listen.SpeakerState;
import org.jspecify.annotations.Nullable;

/** Whether a room's speaker is there, going by their frames and by the brokers' roll calls. */
final class Attendance {
    private long lostAtNs;

    /** For a frame, a roll call that names the room, or any moment at which neither could have come. */
    void excuse(long nowNs) {
        lostAtNs = nowNs + SpeakerState.LOST_AFTER_NS;
    }

    SpeakerState look(@Nullable Room room, boolean isFeedAlive, long lastFrameNs, long nowNs) {
        if (isFeedAlive && room != null && room.floor().isHeldBy(room.floor().speaker())) {
            return nowNs < lostAtNs ? SpeakerState.CONNECTED : SpeakerState.LOST;
        }
        excuse(nowNs);
        if (isFeedAlive
                && room != null
                && room.notice().isGiven()
                && nowNs - lastFrameNs < SpeakerState.LOST_AFTER_NS) {
            return SpeakerState.CONNECTED; // the last holder talks on
        }
        return isFeedAlive ? SpeakerState.NONE : SpeakerState.UNKNOWN;
    }
}
