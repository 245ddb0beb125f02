package com.stagecast.relay.core.level;

import com.stagecast.relay.protocol.wire.Tagged;

/** Whether a node's build has the levels that are in force. */
public enum Fit implements Tagged {
    UNKNOWN(0),
    FITS(1),
    TOO_OLD(2),
    TOO_NEW(3);

    private final int tag;

    Fit(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }

    /** Such a node only says so. To all others it is down. */
    public boolean standsAside() {
        return this == TOO_OLD || this == TOO_NEW;
    }
}
