package com.stagecast.relay.protocol.speak;

/** What a source has to offer. Of two that yield, the one with more takes the air. */
public enum Supply {
    /** No audio. */
    IDLE,
    /** Audio that many listeners would get too late: see {@link Lateness}. */
    LATE,
    IN_TIME
}
