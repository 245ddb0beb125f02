package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.media.voice.admission.Admission;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/** Sends replies to native listeners, and repeats the last one of a session that has ended. */
final class Replies {
    /** A session that was ended repeats why for this long, in case the first word was lost. */
    private static final long FAREWELL_NS = 3 * Timing.SECOND;

    private static final int MAX_FAREWELLS = 16_384;

    private static final int FAREWELL_REPEATS = 8;

    private final Env env;
    private final Long2ObjectLinkedOpenHashMap<Farewell> farewells = new Long2ObjectLinkedOpenHashMap<>();
    private final Writer out = new Writer();

    private static final class Farewell {
        final Session session;
        final Reply.End end;
        final long untilNs;
        int repeats;

        Farewell(Session session, Reply.End end, long untilNs) {
            this.session = session;
            this.end = end;
            this.untilNs = untilNs;
        }
    }

    Replies(Env env) {
        this.env = env;
    }

    void send(Session session, Reply reply) {
        sendTo(session, session.peer(), reply);
    }

    void sendTo(Session session, Address to, Reply reply) {
        session.sendTo(env, to, reply.write(out.clear()));
    }

    void sayFarewell(Session session, Reason reason) {
        if (farewells.size() >= MAX_FAREWELLS) {
            farewells.removeFirst();
        }
        Reply.End end = new Reply.End(reason, Admission.retryMs(reason));
        farewells.put(session.id(), new Farewell(session, end, env.nowNs() + FAREWELL_NS));
        send(session, end);
    }

    void repeatFarewell(long session) {
        Farewell farewell = farewells.get(session);
        if (farewell != null && farewell.repeats++ < FAREWELL_REPEATS) {
            send(farewell.session, farewell.end);
        }
    }

    void step(long nowNs) {
        while (!farewells.isEmpty() && farewells.get(farewells.firstLongKey()).untilNs <= nowNs) {
            farewells.removeFirst();
        }
    }
}
