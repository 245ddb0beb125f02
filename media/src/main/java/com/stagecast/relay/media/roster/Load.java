package com.stagecast.relay.media.roster;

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
 * @param crowds its listeners in each room that has many
 * @param seatsCanaries whether it tells a canary from a listener, which older builds do not
 * @param intake the thousandths of its newcomers that a door should send on
 */
record Load(
        boolean serving, boolean committing, int seatsTaken, Long2IntMap crowds, boolean seatsCanaries, int intake) {
    /** As many as fit a datagram, with 8 bytes for a room and 3 for its count. */
    static final int MAX_CROWDS = 100;

    Writer write(Writer out) {
        out.clear().choice(Topic.DIRECTORY).bool(serving).bool(committing).varint(seatsTaken);
        return out.list(
                        crowds.long2IntEntrySet(),
                        (to, crowd) -> to.varint(crowd.getLongKey()).varint(crowd.getIntValue()))
                .bool(seatsCanaries)
                .varint(intake);
    }

    static Load read(Reader in) {
        boolean serving = in.bool();
        boolean committing = in.bool();
        int seatsTaken = in.count();
        Long2IntMap crowds = new Long2IntLinkedOpenHashMap();
        for (int left = in.count(); left > 0; left--) {
            crowds.put(in.varint(), in.count());
        }
        boolean seatsCanaries = in.remaining() > 0 && in.bool();
        int intake = in.remaining() > 0 ? in.count() : Intake.ALL;
        return new Load(serving, committing, seatsTaken, crowds, seatsCanaries, intake);
    }
}
