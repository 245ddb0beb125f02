package com.stagecast.relay.drill.rig;

import com.stagecast.relay.drill.scenario.Sharing;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.Bottleneck;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/** The queue of a {@link Sharing}, for the devices of one host, and a record of what it was offered. Any thread. */
public final class SharedLink {
    /** What IP and UDP add. */
    private static final int HEADER_BYTES = 28;

    /** A whole number of bundles of most sizes. */
    private static final long STRETCH_NS = 240 * Timing.MS;

    /** Before the first dip, these stretches show what the link is usually offered. */
    private static final int USUAL_STRETCHES = 10;

    private static final double OVERRUN = 1.25;

    private final Sharing sharing;
    private final long zeroNs;
    private final double[] offered; // bytes for each device, by stretch
    private int devices;
    private long freeNs = Long.MIN_VALUE;

    /** The scenario's second 0 is {@code zeroNs} on the rig's clock. */
    public SharedLink(Sharing sharing, long zeroNs, long runNs) {
        this.sharing = sharing;
        this.zeroNs = zeroNs;
        offered = new double[(int) (runNs / STRETCH_NS)];
    }

    public Sharing sharing() {
        return sharing;
    }

    /** The longest time, from the first dip on, for which it was offered a quarter more than just before. Empty if there is no such before. */
    public synchronized OptionalLong longestOverrunNs() {
        long dipNs =
                sharing.dips().stream().mapToLong(Sharing.Dip::fromNs).min().orElse(0);
        int first = (int) Math.min(offered.length, dipNs / STRETCH_NS);
        double usual = Arrays.stream(offered, Math.max(0, first - USUAL_STRETCHES), first)
                .average()
                .orElse(0);
        int longest = 0;
        for (int i = first, run = 0; i < offered.length; i++) {
            run = offered[i] > OVERRUN * usual ? run + 1 : 0;
            longest = Math.max(longest, run);
        }
        return usual == 0 ? OptionalLong.empty() : OptionalLong.of(longest * STRETCH_NS);
    }

    synchronized void countDevices(int change) {
        devices += change;
    }

    /** How long a datagram waits, or {@link Bottleneck#DROPPED}. */
    synchronized long admit(int length, long nowNs, RandomGenerator random) {
        double bytesEach = (double) (length + HEADER_BYTES) / Math.max(1, devices);
        long stretch = Math.floorDiv(nowNs - zeroNs, STRETCH_NS);
        if (stretch >= 0 && stretch < offered.length) {
            offered[(int) stretch] += bytesEach;
        }
        long queuedNs = Math.max(freeNs, nowNs) - nowNs;
        if (Bottleneck.drops(queuedNs, sharing.queueNs(), random)) {
            return Bottleneck.DROPPED;
        }
        freeNs = nowNs
                + queuedNs
                + (long) (bytesEach * Timing.SECOND / sharing.bytesPerSecondAt(nowNs + queuedNs - zeroNs));
        return queuedNs;
    }
}
