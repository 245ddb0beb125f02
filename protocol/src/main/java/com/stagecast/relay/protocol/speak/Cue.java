package com.stagecast.relay.protocol.speak;

import com.stagecast.relay.protocol.wire.Tagged;

/** What a cued hand-off is about to do to a speaker. */
public enum Cue implements Tagged {
    /** No hand-off of this speaker's is cued, or not any more. */
    NONE(0),
    GAINS_FLOOR(1),
    LOSES_FLOOR(2);

    private final int tag;

    Cue(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }
}
