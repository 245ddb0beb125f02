package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;

/**
 * A run of packets that are behind their stream, in time or in number. One such packet says nothing of why, but their
 * pace does: a backlog rushes in, while an encoder that has paused or started over sends in real time.
 */
final class Stragglers {
    /** Long enough to tell a pace from jitter, and short enough for the first of the run to be worth playing. */
    private static final long WATCH_NS = 50 * Timing.MS;

    /** Real time at 2.5 ms a packet is 20. */
    private static final int MOST_KEPT = 64;

    private final List<RtpPacket> run = new ArrayList<>();

    /** Returns the run, this packet included, once it has kept to real time. Until then it returns nothing. */
    List<RtpPacket> add(RtpPacket packet) {
        RtpPacket first = run.isEmpty() ? packet : run.getFirst();
        if (run.size() < MOST_KEPT) {
            run.add(packet);
        }
        long elapsedNs = packet.arrivalNs() - first.arrivalNs();
        if (elapsedNs < WATCH_NS) {
            return List.of();
        }
        List<RtpPacket> watched = List.copyOf(run);
        run.clear();
        if (Math.abs(packet.afterNs(first) - elapsedNs) < elapsedNs / 2) {
            return watched;
        }
        run.add(packet);
        return List.of();
    }

    void clear() {
        run.clear();
    }
}
