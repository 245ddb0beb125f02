package com.stagecast.relay.drill.swarm;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The clients' timers, to the millisecond. A listener puts its timer off with every datagram, so that costs nothing
 * here: the earlier entry stays, and the machine is ticked early and asked again.
 */
final class TimerWheel {
    private static final int SLOTS = 1024;

    private final List<List<SwarmClient>> slots =
            Stream.<List<SwarmClient>>generate(ArrayList::new).limit(SLOTS).toList();
    private long expiredMs;
    /** Until when it is catching up. A timer that is set meanwhile waits for the next call, or that might never end. */
    private long reachedMs;

    TimerWheel(long nowNs) {
        expiredMs = nowNs / Timing.MS;
        reachedMs = expiredMs;
    }

    void schedule(SwarmClient client, long dueNs) {
        long dueMs = Math.min(Math.max(Math.ceilDiv(dueNs, Timing.MS), reachedMs + 1), expiredMs + SLOTS - 1);
        if (dueMs < client.dueMs) {
            client.dueMs = dueMs;
            slot(dueMs).add(client);
        }
    }

    void expire(long nowNs, Consumer<SwarmClient> tick) {
        reachedMs = Math.max(reachedMs, nowNs / Timing.MS);
        while (expiredMs < reachedMs) {
            List<SwarmClient> slot = slot(++expiredMs);
            for (SwarmClient client : slot) {
                if (client.dueMs == expiredMs) {
                    client.dueMs = Long.MAX_VALUE;
                    tick.accept(client);
                }
            }
            slot.clear();
        }
    }

    long nextDueNs() {
        return (expiredMs + 1) * Timing.MS;
    }

    private List<SwarmClient> slot(long ms) {
        return slots.get((int) (ms % SLOTS));
    }
}
