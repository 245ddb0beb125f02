package com.stagecast.relay.sim;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** One queue for both directions. It delays what it cannot carry, and drops more and more as it fills. */
public final class Bottleneck {
    public static final long DROPPED = -1;

    private final World world;
    private final long depthNs;
    private final ToLongFunction<byte[]> costNs;
    private long freeNs;

    private Bottleneck(World world, long depthMs, ToLongFunction<byte[]> costNs) {
        this.world = world;
        this.depthNs = depthMs * Timing.MS;
        this.costNs = costNs;
    }

    public static Bottleneck ofDatagrams(World world, double perSecond, long depthMs) {
        return new Bottleneck(world, depthMs, datagram -> (long) (Timing.SECOND / perSecond));
    }

    public static Bottleneck ofBytes(World world, double perSecond, long depthMs) {
        return new Bottleneck(
                world, depthMs, datagram -> (long) ((datagram.length + 28.0) * Timing.SECOND / perSecond));
    }

    /** Whether a queue of this depth drops a datagram that would wait so long. */
    public static boolean drops(long queuedNs, long depthNs, RandomGenerator random) {
        return queuedNs > depthNs / 2 + random.nextLong(depthNs / 2);
    }

    /** How long the datagram waits. */
    public long admit(byte[] datagram) {
        long queuedNs = Math.max(0, freeNs - world.nowNs());
        if (drops(queuedNs, depthNs, world.random())) {
            return DROPPED;
        }
        freeNs = world.nowNs() + queuedNs + costNs.applyAsLong(datagram);
        return queuedNs;
    }
}
