package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/** Dates RTP packets. One is as old as it is late by its timestamp, so audio that queued is not taken for fresh. */
final class CaptureClock {
    /** How much slower than ours the encoder's clock may run: 1%. */
    private static final long DRIFT_DIVISOR = 100;

    /** For this long after a restart, a rush of packets shows that it was a backlog after all, which began slowly. */
    private static final long PROBATION_NS = 500 * Timing.MS;

    private @Nullable RtpPacket last;
    private long captureNs;
    private long forgivenNs;
    private long gainedNs;
    private long probationEndsNs = Long.MIN_VALUE;
    private boolean leapt;

    /** Returns the packet's capture time. */
    long date(RtpPacket packet) {
        long nowNs = packet.arrivalNs();
        long stepNs = last == null ? 0 : packet.afterNs(last);
        long dueNs = last == null ? nowNs : captureNs + stepNs + stepNs / DRIFT_DIVISOR;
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

    /** Whether the last packet's timestamp ran far ahead of the time that had passed. */
    boolean hasLeapt() {
        return leapt;
    }

    /** Takes a packet that was dated before as captured when it came. Date it and its successors again. */
    void restartAt(RtpPacket packet) {
        forgivenNs = packet.arrivalNs() - (last == null ? captureNs : captureNs + packet.afterNs(last));
        gainedNs = 0;
        probationEndsNs = packet.arrivalNs() + PROBATION_NS;
        last = null;
    }
}
