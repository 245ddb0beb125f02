package com.stagecast.relay.media.bridge;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** Tells a broker for how long a bridge has passed on no frame of a room. That shows a recording what a lane whose broker is lost has aired. */
final class Lulls {
    /** Well over the time that a lost broker leaves unaccounted for. */
    private static final long KEPT_NS = 5 * Timing.SECOND;

    /** A room's id, and its lull. */
    private static final int MOST_ITEM_BYTES = 16;

    private final Env env;
    private final Long2LongMap passedNsByRoom = new Long2LongOpenHashMap();

    Lulls(Env env) {
        this.env = env;
        passedNsByRoom.defaultReturnValue(env.nowNs()); // it knows nothing of an earlier run
    }

    void onPassed(long room) {
        passedNsByRoom.put(room, env.nowNs());
    }

    void forgetOld() {
        long oldNs = env.nowNs() - KEPT_NS;
        passedNsByRoom.values().removeIf((long passedNs) -> passedNs < oldNs);
    }

    /** The question is a number and room ids. The answer repeats them, each room with its lull in milliseconds. */
    void onQuestion(Link from, Reader in) {
        if (from.role() != Role.BROKER) {
            throw new MalformedException("only brokers ask for lulls");
        }
        Writer answer = new Writer().choice(Topic.LULLS).varint(in.varint());
        while (in.remaining() > 0 && answer.length() <= Datagram.MAX_MESSAGE_BYTES - MOST_ITEM_BYTES) {
            long room = in.varint();
            answer.varint(room).varint(Math.min(KEPT_NS, env.nowNs() - passedNsByRoom.get(room)) / Timing.MS);
        }
        from.send(answer);
    }
}
