package com.stagecast.relay.system.listen;

import com.stagecast.relay.sim.Stall;
import com.stagecast.relay.sim.World;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.Stream;

/** A thread that forwards datagrams in turn, on a core that stalls. It loses none, and catches up between the stalls. */
final class SlowHost {
    private final World world;
    private final long costNs;
    private final Queue<Stall> stalls = new ArrayDeque<>();
    private long freeNs;

    /** The stalls count from now. */
    SlowHost(World world, long costNs, Stream<Stall> stalls) {
        this.world = world;
        this.costNs = costNs;
        stalls.forEach(stall -> this.stalls.add(stall.laterBy(world.nowNs())));
    }

    /** How long a datagram that comes now waits. */
    long admit() {
        freeNs = Math.max(freeNs, world.nowNs());
        while (!stalls.isEmpty() && stalls.element().fromNs() <= freeNs) {
            freeNs = Math.max(freeNs, stalls.remove().toNs());
        }
        freeNs += costNs;
        return freeNs - world.nowNs();
    }
}
