package com.stagecast.relay.media.broker;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/** For how long this broker must keep a room's successor waiting, because of a {@link Holdover} that it has granted or taken. */
final class Holds {
    private final Env env;
    private final long startedNs;
    private final Long2LongLinkedOpenHashMap sinceNsByRoom = new Long2LongLinkedOpenHashMap();

    Holds(Env env) {
        this.env = env;
        startedNs = env.nowNs();
        sinceNsByRoom.defaultReturnValue(startedNs); // the previous run may have granted one just before this began
    }

    void begin(long room) {
        long now = env.nowNs();
        sinceNsByRoom.putAndMoveToLast(room, now);
        while (endNs(sinceNsByRoom.firstLongKey()) < now) {
            sinceNsByRoom.removeFirstLong();
        }
    }

    long endNs(long room) {
        return sinceNsByRoom.get(room) + Timing.MAX_AGE_NS + Timing.CLOCK_MARGIN_NS;
    }

    /** When the last one in any room began. A slot's barrier waits for it as for a frame that was captured then. */
    long lastBeganNs() {
        return sinceNsByRoom.isEmpty() ? startedNs : sinceNsByRoom.get(sinceNsByRoom.lastLongKey());
    }
}
