package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/** Dates RTP packets. One is as old as it is late by its timestamp, so audio that queued is not taken for fresh. */
final class CaptureClock {
    /** For this long after a restart, a rush of packets shows that it was a backlog after all, which began slowly. */
    private static final long PROBATION_NS = 500 * Timing.MS;

    private @Nullable RtpPacket last;
    private long captureNs;
    private long forgivenNs;
    private long driftNs;
    private long gainedNs;
    private long probationEndsNs = Long.MIN_VALUE;
    private boolean leapt;

    /** Returns the packet's capture time. Lag is put down to the encoder's clock only beyond the route's delay. */
    long date(RtpPacket packet, long routeNs) {
        long nowNs = packet.arrivalNs();
        long stepNs = last == null ? 0 : packet.afterNs(last);
        driftNs = last == null
                ? 0
                : Math.min(Route.driftNs(stepNs, routeNs), Math.max(0, nowNs - routeNs - captureNs - stepNs));
        long dueNs = last == null ? nowNs : captureNs + stepNs + driftNs;
        long earlyNs = Math.max(0, dueNs - nowNs);
        last = packet;
        captureNs = dueNs - earlyNs;
        leapt = earlyNs > Timing.MAX_AGE_NS;
        gainedNs += earlyNs;
        if (nowNs < probationEndsNs && gainedNs > Timing.MAX_AGE_NS) {
            probationEndsNs = Long.MIN_VALUE;
            captureNs -= Math.max(0, forgivenNs - gainedNs);
        }
        return captureNs;
    }

    /** How much of the last packet's lag was put down to the encoder's clock. */
    long driftNs() {
        return driftNs;
    }

    /** Whether the last packet's timestamp ran far ahead of the time that had passed. */
    boolean hasLeapt() {
        return leapt;
    }

    /** Makes the packets to come older. */
    void setBack(long byNs) {
        captureNs -= byNs;
    }

    /**
     * Takes a packet that was dated before as only so old as its route made it. Date it and its successors again. Returns how
     * much younger that makes them.
     */
    long restartAt(RtpPacket packet, long routeNs) {
        long anewNs = packet.arrivalNs() - routeNs;
        forgivenNs = anewNs - (last == null ? captureNs : captureNs + packet.afterNs(last));
        gainedNs = 0;
        probationEndsNs = packet.arrivalNs() + PROBATION_NS;
        last = packet;
        captureNs = anewNs;
        return Math.max(0, forgivenNs);
    }
}
