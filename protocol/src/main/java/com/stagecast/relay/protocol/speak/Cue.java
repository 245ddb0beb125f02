package com.stagecast.relay.protocol.speak;

/** What a cued hand-off is about to do to a speaker. */
public enum Cue {
    /** No hand-off of this speaker's is cued, or not any more. */
    NONE,
    GAINS_FLOOR,
    LOSES_FLOOR
}
