package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;

/** What the owner of some players and their standby tell each other. Each starts with the id of a player or a cohort. */
enum Message implements Tagged {
    /** Owner: a player will check with you. Its cohort, room, wishes, ICE credentials and session's name follow, and the addresses at which to seek one that is playing already. */
    EXPECT(0),
    /** Standby: the player has reached me. My claim on the cohort follows, and the player's address once that is proved. */
    SEEN(1),
    /** Owner: the claim, both servers' shares, the cohort's mark, and all that it takes to send to the player and to resume its seat. */
    KEYS(2),
    /** Owner: the player has gone. */
    ENDED(3),
    /** Either: I have the message, of the kind that follows, about this player. */
    RECEIVED(4),
    /** Owner: each cohort that has moved follows, with its id, the clock in your last report and its mark; in place of an id it has my clock, in microseconds. */
    MARKS(5),
    /** Standby: my claim, my clock in microseconds, the indexes that I lend, whether I play, and my own mark. The owner answers with its mark. */
    REPORT(6),
    /** Standby: the player has stopped answering me, and I have forgotten it. */
    DROPPED(7),
    /** The former standby, under the claim that follows: I own the cohort now. */
    TAKEN(8),
    /** Standby: the player has sent me this receiver report, which is for whoever sends the audio. */
    PASSED_ON(9),
    /** Either: I am about to send the first frame of a take, whose place on the cohort's timeline follows. */
    STARTS(10);

    /** Far more than a report on one stream takes. */
    static final int LONGEST_REPORT_BYTES = 512;

    private final int tag;

    Message(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }

    Writer about(long id) {
        return new Writer().choice(Topic.WEBRTC).choice(this).u64(id);
    }
}
