package com.stagecast.relay.protocol.speak;

import com.stagecast.relay.protocol.wire.Tagged;

/** What became of a speaker's message. */
public enum SendResult implements Tagged {
    /** A broker has admitted it. */
    ACCEPTED(0),
    NO_FLOOR(1),
    /** The room's speakers are over their rate of messages or of bytes. */
    TOO_FAST(2),
    /** Its data is over 1,024 bytes, or its speaker would retain over 16 topics or 4,096 bytes. */
    TOO_LARGE(3),
    /** Its topic is empty, over 64 bytes long, or one of the relay's own. */
    BAD_TOPIC(4),
    /** Its capture time is over 5 s ahead or over an hour ago, so probably on another clock. */
    BAD_TIME(5),
    /** The cluster has to be upgraded, and its level raised to 2. */
    UNSUPPORTED(6),
    /** No broker confirmed it within 5 s, or before the speaker ended. Listeners may or may not have got it. */
    UNCONFIRMED(7);

    private final int tag;

    SendResult(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }
}
