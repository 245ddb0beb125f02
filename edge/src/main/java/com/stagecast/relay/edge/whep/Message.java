package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.Writer;

/** What the owner of some players and their standby tell each other. Each starts with the id of a player or a cohort. */
enum Message {
    /** Owner: a player will check with you. Its cohort, room, longest packet and ICE credentials follow. */
    EXPECT,
    /** Standby: the player has checked with me. The standby's claim on the cohort follows. */
    SEEN,
    /** Owner: the claim, the cohort's mark, and all that it takes to send to the player and to resume its seat. */
    KEYS,
    /** Owner: the player has gone. */
    ENDED,
    /** Either: I have the message, of the kind that follows, about this player. */
    RECEIVED,
    /** Owner: the ids and marks of the cohorts that have moved follow; its own id is 0. */
    MARKS,
    /** Standby: my claim, the indexes that I lend, whether I have taken the cohort for good, and my own mark. */
    REPORT,
    /** Standby: the player has stopped answering me, and I have forgotten it. */
    DROPPED;

    Writer about(long id) {
        return new Writer().choice(Topic.WEBRTC).choice(this).u64(id);
    }
}
