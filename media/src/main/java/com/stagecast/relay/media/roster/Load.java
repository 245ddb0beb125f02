package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.admit.QueueState;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;

/**
 * What a voice server tells the others of its cell, whole and on a timer, so that a storm of joins adds no traffic.
 *
 * @param serving whether it has a catalog and a feed
 * @param committing whether it reaches its directory
 * @param busy whether it has no time for work that can wait
 * @param latenessMs how late it has been over the last minute
 * @param weight see {@link Weight}
 * @param seatsTaken which passes its seats when it has inherited listeners
 * @param forJoins how many newcomers it asks the doors for
 * @param forFreeSeats the same without the seats that seem deserted, which serve only their own listeners
 * @param forTickets how many listeners of the cell's other servers it asks them for
 * @param unseated how often its door has lately had no sure seat for a displaced listener
 * @param queue the joins that wait there
 * @param crowds its listeners in each room that has many
 */
record Load(
        boolean serving,
        boolean committing,
        boolean busy,
        int latenessMs,
        int weight,
        int seatsTaken,
        int forJoins,
        int forFreeSeats,
        int forTickets,
        int unseated,
        QueueState queue,
        Long2IntMap crowds) {
    /** As many as fit a datagram, with 8 bytes for a room and 3 for its count. */
    static final int MAX_CROWDS = 100;

    Writer write(Writer out) {
        out.clear().choice(Topic.DIRECTORY).bool(serving).bool(committing).bool(busy);
        out.varint(latenessMs).varint(weight);
        queue.write(out.varint(seatsTaken)
                .varint(forJoins)
                .varint(forFreeSeats)
                .varint(forTickets)
                .varint(unseated));
        return out.list(
                crowds.long2IntEntrySet(),
                (to, crowd) -> to.varint(crowd.getLongKey()).varint(crowd.getIntValue()));
    }

    static Load read(Reader in) {
        return new Load(
                in.bool(),
                in.bool(),
                in.bool(),
                in.count(),
                Math.min(in.count(), Weight.FULL),
                in.count(),
                in.count(),
                in.count(),
                in.count(),
                in.count(),
                QueueState.read(in),
                readCrowds(in));
    }

    private static Long2IntMap readCrowds(Reader in) {
        Long2IntMap crowds = new Long2IntLinkedOpenHashMap();
        for (int left = in.count(); left > 0; left--) {
            crowds.put(in.varint(), in.count());
        }
        return crowds;
    }
}
