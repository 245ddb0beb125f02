package com.stagecast.relay.drill.swarm;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps a thread on a core of its own, except while it falls behind there. A hypervisor can take most of one core's time for
 * seconds, and the scheduler does not see that.
 */
final class HomeCore {
    /** Longer than a collector's usual pause. */
    private static final long BEHIND_NS = 40 * Timing.MS;

    private static final long AWAY_FOR_NS = Timing.SECOND;

    private final List<Integer> home;
    private final List<Integer> others;
    private final Consumer<List<Integer>> keepTo;
    private boolean isAway;
    private long leftNs;

    /** Takes all cores that the thread may use, and the call that confines it to some. */
    HomeCore(int core, List<Integer> cores, Consumer<List<Integer>> keepTo) {
        home = List.of(core);
        others = cores.stream().filter(other -> other != core).toList();
        this.keepTo = keepTo;
        keepTo.accept(home);
    }

    void onLag(long lagNs, long nowNs) {
        if (!isAway && lagNs > BEHIND_NS && !others.isEmpty()) {
            isAway = true;
            leftNs = nowNs;
            keepTo.accept(others);
        } else if (isAway && lagNs < BEHIND_NS / 4 && nowNs - leftNs >= AWAY_FOR_NS) {
            isAway = false;
            keepTo.accept(home);
        }
    }
}
