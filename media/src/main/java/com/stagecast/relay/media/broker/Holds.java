package com.stagecast.relay.media.broker;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/** For how long this broker must keep a room's successor waiting, because of a {@link Holdover} of its own. */
final class Holds {
    private final Env env;
    private final long startedNs;
    private final Long2LongLinkedOpenHashMap sinceNsByRoom = new Long2LongLinkedOpenHashMap();

    Holds(Env env) {
        this.env = env;
        startedNs = env.nowNs();
        sinceNsByRoom.defaultReturnValue(startedNs); // the previous run may have taken one just before this began
    }

    /** @param sinceNs no earlier than in any call before */
    void begin(long room, long sinceNs) {
        long now = env.nowNs();
        sinceNsByRoom.putAndMoveToLast(room, sinceNs);
        while (!sinceNsByRoom.isEmpty() && endNs(sinceNsByRoom.firstLongKey()) < now) {
            sinceNsByRoom.removeFirstLong();
        }
    }

    long endNs(long room) {
        return sinceNsByRoom.get(room) + Timing.MAX_AGE_NS + Timing.CLOCK_MARGIN_NS;
    }
}
