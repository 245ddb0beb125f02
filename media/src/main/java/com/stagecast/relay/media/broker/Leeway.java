package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * How much time a broker lets its bridges and their voice servers add to a frame on the word of wall clocks. The broker counts the frame as playable for
 * that much longer, so no fence depends on those clocks.
 */
final class Leeway {
    private Leeway() {}

    /** What the farthest server behind a room's bridges has use for. */
    static long wantedNs(Link[] bridges) {
        long wantedNs = 0;
        for (Link bridge : bridges) {
            wantedNs = Math.max(wantedNs, bridge.mostCreditNs());
        }
        return Math.min(wantedNs, Timing.MAX_LEEWAY_NS) / Timing.MS * Timing.MS;
    }

    /** A barrier that waits a lease out counts on no frame being dated after its end. */
    static void give(FrameBuffer frame, long wantedNs, long leaseAskedNs) {
        frame.setLeeway(Math.clamp(leaseAskedNs + Timing.BROKER_LEASE_NS - frame.captureNs(), 0, wantedNs));
    }
}
