package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.media.recording.AirReport;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.message.Wanted;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;

/** The messages of {@link Topic#STREAM}. Each is a run of its items, up to the end of the datagram. */
enum StreamMessage implements Tagged {
    /** Upstream: room ids, each with the digest of its {@link Bookmark} and its listeners. Each starts or renews a lease. */
    SUBSCRIBE(0),
    /**
     * Downstream: when the sender asked for its lease, in microseconds, and its last removal. Then, for any mix of rooms: a room id, twice a
     * leeway in milliseconds, plus 1 if a recording's id follows, and a frame.
     */
    FRAMES(1),
    /** Downstream: how many frames were sent in good time since the last pulse, then the slots whose audio would get through. */
    PULSE(2),
    /** Downstream: ids of rooms whose floor holder is connected to the broker. */
    ROLL_CALL(3),
    /** Either way: room ids, each with a {@link Bookmark} that the other end does not have. */
    BOOKMARKS(4),
    /** Upstream: {@link Complaint}s. */
    COMPLAINTS(5),
    /** Downstream, for recorders: a room id, a recording's id, and a frame that is not to be played. */
    RECORDED_FRAME(6),
    /** For recorders, either way and between brokers: room ids, each with a time in microseconds and an {@link AirReport}. */
    REPORTS(7),
    /** Downstream, for recorders: a room id, a grant that the catalog may no longer show, and who held it. */
    HOLDER(8),
    /** Upstream, in place of {@link #SUBSCRIBE} from level 2. Each room also has its seated listeners, and flags of {@link MessageSubscriber}. */
    SUBSCRIBE_WITH_MESSAGES(9),
    /**
     * Downstream: the sender's clock and when it asked for its lease, in microseconds, and its last removal. Then, for any mix of rooms: a room
     * id, a leeway in milliseconds, and a {@link RoomItem}.
     */
    ITEMS(10),
    /** Upstream: room ids, each with what is {@link Wanted} of it. */
    WANTED(11);

    static final int HEADER_BYTES = 2;

    private static final StreamMessage[] ALL = values();

    private final int tag;

    StreamMessage(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }

    static StreamMessage read(Reader in) {
        return in.choice(ALL);
    }

    Writer start(Writer out) {
        return out.clear().choice(Topic.STREAM).choice(this);
    }
}
