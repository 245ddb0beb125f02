package com.stagecast.relay.recorder;

import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Timing;

/** A tape's time of day. It is set once, by the cluster's clock, and runs on by the machine's monotonic one, so no step moves it. */
final class TapeClock {
    /** A bridge's answer that has waited moves the cluster's clock by less. */
    private static final long STEP_MS = 1000;
    /** The registry and a recorder see one step within this time of each other. */
    private static final long STEP_SPREADS_MS = 3000;

    final long id;
    private final Env env;
    private final ClusterClock cluster;
    private final long offsetMs;
    private long aheadMs;
    private long steppedAtMs;

    TapeClock(Env env, ClusterClock cluster) {
        id = env.random().nextLong();
        this.env = env;
        this.cluster = cluster;
        offsetMs = cluster.checkedWallMs() - env.nowNs() / Timing.MS;
    }

    long nowMs() {
        return msOf(env.nowNs());
    }

    long msOf(long monotonicNs) {
        return monotonicNs / Timing.MS + offsetMs;
    }

    long capturedAtUs(FrameHead frame) {
        return usOf(frame.captureNs());
    }

    long usOf(long monotonicNs) {
        return monotonicNs / 1000 + 1000 * offsetMs;
    }

    /** By how much the cluster's clock was ahead at the last look. */
    long aheadMs() {
        return aheadMs;
    }

    /** Says whether the cluster's clock has just leapt ahead. */
    boolean look() {
        long beforeMs = aheadMs;
        aheadMs = cluster.checkedWallMs() - nowMs();
        steppedAtMs = Math.abs(aheadMs - beforeMs) > STEP_MS ? nowMs() : steppedAtMs;
        return aheadMs - beforeMs > STEP_MS;
    }

    /** A clock that is set now. */
    TapeClock successor() {
        TapeClock next = new TapeClock(env, cluster);
        next.steppedAtMs = next.nowMs();
        return next;
    }

    /** Converts a date of the catalog. Close to a step it is not known on which side that lies, so the time of hearing stands in. */
    long of(long clusterMs, long heardAtMs) {
        return steppedAtMs > heardAtMs - STEP_SPREADS_MS ? heardAtMs : Math.min(heardAtMs, clusterMs - aheadMs);
    }
}
