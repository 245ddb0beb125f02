package com.stagecast.relay.media.voice.shard;

/** A connection's own record of its seat's state, which the hub decides. */
enum Standing {
    /** Its token or ticket is being checked, so it has no seat yet. */
    APPLYING,
    JOINING,
    SEATED,
    STANDING_BY,
    CLOSED
}
