package com.stagecast.relay.core.mesh;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;

/**
 * How a neighbour's clock was bounded after each of its recent answers. A machine can be stopped together with its
 * clocks, and then cannot tell. Its next answer moves our bound, which would make a lease that it got before the pause
 * look as young as it does to the machine itself. The bound from before that answer shows the lease's true age.
 */
public final class ClockHistory {
    /** Back to a lease's length before a lease that is about to end. */
    private static final long KEEP_US = 2 * Timing.BROKER_LEASE_NS / 1000;

    /** Bounds the history, however often the neighbour answers. */
    private static final long SPACING_US = Link.PING_INTERVAL_NS / 4 / 1000;

    private final List<Bound> bounds = new ArrayList<>();
    private long run;
    private long offsetNs;

    private record Bound(long peerUs, long offsetNs) {}

    /**
     * The neighbour has answered with this reading, which is now taken for that local time.
     *
     * @param itsRun differs after a restart, which starts another clock. A new session alone does not
     */
    void onAnswer(long itsRun, long peerUs, long localNs) {
        if (itsRun != run) {
            run = itsRun;
            bounds.clear();
        }
        offsetNs = localNs - peerUs * 1000;
        if (bounds.isEmpty() || peerUs - bounds.getLast().peerUs() >= SPACING_US) {
            bounds.add(new Bound(peerUs, offsetNs));
        }
        while (bounds.size() > 1 && peerUs - bounds.get(1).peerUs() > KEEP_US) {
            bounds.removeFirst();
        }
    }

    /**
     * How much younger the answers since a reading of the neighbour's clock have made its frames look. If no answer is
     * older than that reading, it is a frame's whole life.
     */
    public long gainSinceNs(long peerUs) {
        for (int i = bounds.size() - 1; i >= 0; i--) {
            if (bounds.get(i).peerUs() < peerUs) {
                return Math.max(0, offsetNs - bounds.get(i).offsetNs());
            }
        }
        return Timing.MAX_AGE_NS;
    }
}
