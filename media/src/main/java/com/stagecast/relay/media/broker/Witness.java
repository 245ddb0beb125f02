package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** A broker's part in the barrier: it confirms fences to the registry, and says how old the last frame before is. */
final class Witness {
    private static final long REMEMBER_NS = 2 * Timing.MAX_AGE_NS;
    private static final int MAX_WAITING = 4096;

    private final Env env;
    private final Catalog catalog;
    private final long startedNs;
    private final Long2LongMap lastCaptureByRoom = new Long2LongOpenHashMap();
    private final List<Waiting> waiting = new ArrayList<>();
    private final Writer out = new Writer();
    private long forgetAtNs;

    private record Waiting(Link asker, FenceMessage.Query query) {}

    Witness(Env env, Catalog catalog) {
        this.env = env;
        this.catalog = catalog;
        startedNs = env.nowNs();
    }

    void onAdmitted(long room, long captureNs) {
        lastCaptureByRoom.put(room, Math.max(captureNs, lastCaptureByRoom.get(room)));
    }

    void onQuery(Link from, FenceMessage.Query query) {
        if (waiting.size() < MAX_WAITING) {
            waiting.add(new Waiting(from, query));
        } else {
            env.counters().dropped("too_many_queries").increment();
        }
    }

    void onTick() {
        long now = env.nowNs();
        if (!waiting.isEmpty()) {
            waiting.removeIf(each -> answer(each, now));
        }
        if (now >= forgetAtNs) {
            forgetAtNs = now + REMEMBER_NS;
            lastCaptureByRoom.values().removeIf((long captureNs) -> now - captureNs > REMEMBER_NS);
        }
    }

    private boolean answer(Waiting asked, long now) {
        FenceMessage.Query query = asked.query();
        if (catalog.version() < query.version()) {
            return false;
        }
        long lastNs = query.room() == 0
                ? lastCaptureByRoom.values().longStream().max().orElse(0)
                : lastCaptureByRoom.get(query.room());
        // This broker's previous run may have admitted frames right up to this one's start.
        long quietNs = Math.min(now - Math.max(lastNs, startedNs), REMEMBER_NS);
        asked.asker().send(new FenceMessage.Ack(query.room(), query.version(), quietNs, true).write(out));
        return true;
    }
}
