package com.stagecast.relay.sdk.listen;

/** What an application does with its frames, which decides how long a lost one is worth waiting for. */
public enum FrameUse {
    /** Every frame is wanted for as long as it may be played, as for a recording. */
    KEPT,

    /** They are played as they come, so each wait adds to the delay. On a lossy link, copies come close behind their frames. */
    PLAYED,

    /** As above, and each has a rough copy of the one before it, so a single lost frame is not waited for. */
    PLAYED_WITH_FEC
}
