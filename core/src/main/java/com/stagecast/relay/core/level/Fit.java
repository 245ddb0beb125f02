package com.stagecast.relay.core.level;

/** Whether a node's build has the levels that are in force. */
public enum Fit {
    UNKNOWN,
    FITS,
    TOO_OLD,
    TOO_NEW;

    /** Such a node only says so. To all others it is down. */
    public boolean standsAside() {
        return this == TOO_OLD || this == TOO_NEW;
    }
}
