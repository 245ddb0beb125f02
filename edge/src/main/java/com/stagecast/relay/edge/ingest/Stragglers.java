package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run of packets that are behind their stream, in time or in number. One such packet says nothing of why, but their
 * pace does: a backlog rushes in, while an encoder that has paused or started over sends in real time.
 */
final class Stragglers {
    /** Enough for packets that have no jitter, or that cannot be old ones. */
    private static final long BRIEF_WATCH_NS = 50 * Timing.MS;

    private static final long STEADY_NS = 5 * Timing.MS;

    /** Long enough to tell a backlog from jitter, and short enough for the first of the run to be worth playing. */
    private static final long WATCH_NS = 150 * Timing.MS;

    /** Each watch that finds a rush doubles the next, or jitter would sooner or later pass one for real time. */
    private static final int MOST_DOUBLINGS = 3;

    /** A frame's life, at 2.5 ms a packet. */
    private static final int MOST_KEPT = 160;

    private final Deque<RtpPacket> run = new ArrayDeque<>();
    private @Nullable RtpPacket first;
    private int rushes;
    private boolean hasJitter;

    /** Returns the run, this packet included, once it has kept to real time for a watch. Until then it returns nothing. */
    List<RtpPacket> add(RtpPacket packet, boolean isRenumbered) {
        first = first == null ? packet : first;
        run.add(packet);
        if (run.size() > MOST_KEPT) {
            run.removeFirst();
        }
        long elapsedNs = packet.arrivalNs() - first.arrivalNs();
        hasJitter |= Math.abs(packet.afterNs(first) - elapsedNs) > STEADY_NS;
        long watchNs = hasJitter && !isRenumbered ? WATCH_NS : BRIEF_WATCH_NS;
        if (elapsedNs < watchNs << rushes) {
            return List.of();
        }
        if (Math.abs(packet.afterNs(first) - elapsedNs) < elapsedNs / 3) {
            List<RtpPacket> watched = List.copyOf(run);
            clear();
            return watched;
        }
        rushes = Math.min(MOST_DOUBLINGS, rushes + 1);
        first = packet;
        run.clear();
        run.add(packet);
        return List.of();
    }

    void clear() {
        run.clear();
        first = null;
        rushes = 0;
        hasJitter = false;
    }
}
