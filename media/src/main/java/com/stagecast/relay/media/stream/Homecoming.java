package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Tells when a broker or bridge that has started carries its lane again, so that the other lane's may be restarted. It
 * keeps no list of its speakers and subscribers, so it can only give them the time that they take to come back.
 */
public final class Homecoming {
    /** A gauge: 1 from then on. */
    public static final String GAUGE = "settled";

    /** They notice the loss within 0.7 s, and then dial and subscribe, in a few round trips of up to 0.2 s. */
    private static final long TAKES_NS = 2 * Timing.SECOND;

    private final Catalog catalog;
    private final Counter settled;
    private long settledAtNs = Long.MAX_VALUE;

    Homecoming(Env env, Catalog catalog) {
        this.catalog = catalog;
        settled = env.counters().get(GAUGE);
    }

    /** Speakers come faster than they can be let in, so those who wait get their time afresh. */
    public void onMoreToCome(long nowNs) {
        if (nowNs < settledAtNs && settledAtNs != Long.MAX_VALUE) {
            settledAtNs = nowNs + TAKES_NS;
        }
    }

    void onTick(long nowNs) {
        if (settledAtNs == Long.MAX_VALUE && catalog.hasCaughtUp()) {
            boolean anyFloor = catalog.rooms().stream()
                    .anyMatch(room -> !room.floor().speaker().isEmpty());
            settledAtNs = anyFloor ? nowNs + TAKES_NS : nowNs;
        }
        settled.set(nowNs >= settledAtNs ? 1 : 0);
    }
}
