package com.stagecast.relay.media.voice.shard;

/** A connection's own record of its seat's state, which the hub decides. */
enum Standing {
    /** It has not been welcomed yet. */
    JOINING,
    SEATED,
    STANDING_BY,
    CLOSED
}
