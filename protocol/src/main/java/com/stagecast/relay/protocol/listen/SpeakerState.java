package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Timing;

/** What is known of a room's speaker, which tells one kind of silence from another. */
public enum SpeakerState implements Tagged {
    /** The floor's holder is connected, so a silence is their own. */
    CONNECTED(0),
    /** Somebody holds the floor, but neither their audio nor their pings reach the relay. */
    LOST(1),
    /** The floor is free, or is changing hands. */
    NONE(2),
    /** The room's audio would not get here, so nothing can be said. */
    UNKNOWN(3);

    /** How often a broker says which of its rooms have their speaker. */
    public static final long ROLL_CALL_NS = 500 * Timing.MS;

    /** A speaker is lost after this long with no frame and no word from either broker: a roll call may go astray. */
    public static final long LOST_AFTER_NS = 3 * ROLL_CALL_NS;

    private final int tag;

    SpeakerState(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }
}
