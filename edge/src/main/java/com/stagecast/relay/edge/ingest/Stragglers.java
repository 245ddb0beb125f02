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

    /** Each watch that finds another pace doubles the next, or jitter would sooner or later pass one for real time. */
    private static final int MOST_DOUBLINGS = 3;

    /** A frame's life, at 2.5 ms a packet. */
    private static final int MOST_KEPT = 160;

    private final Deque<RtpPacket> run = new ArrayDeque<>();
    private @Nullable RtpPacket first;
    private Onset lastOnset = Onset.GRADUAL;
    private int failures;
    private boolean hasJitter;

    /** How the stream came to be behind. */
    enum Onset {
        RENUMBERED,
        SUDDEN,
        /** By {@link Breaks}, between which it has kept its pace, so it needs no watch. */
        IN_BREAKS,
        /** By tiny breaks, or in a queue that is still growing. Only an exact pace tells those apart. */
        GRADUAL
    }

    /**
     * Returns the run, this packet included, once it has kept to real time for a watch and its route is known not to be the
     * cause. Until then it returns nothing.
     */
    List<RtpPacket> add(RtpPacket packet, Onset onset, boolean routeIsClear) {
        if (onset == Onset.SUDDEN && lastOnset == Onset.GRADUAL) {
            clear();
        }
        lastOnset = onset;
        first = first == null ? packet : first;
        run.add(packet);
        if (run.size() > MOST_KEPT) {
            run.removeFirst();
        }
        if (onset == Onset.IN_BREAKS) {
            return release(routeIsClear);
        }
        long elapsedNs = packet.arrivalNs() - first.arrivalNs();
        long gainedNs = packet.afterNs(first) - elapsedNs;
        hasJitter |= Math.abs(gainedNs) > STEADY_NS;
        long watchNs = onset == Onset.GRADUAL || (onset == Onset.SUDDEN && hasJitter) ? WATCH_NS : BRIEF_WATCH_NS;
        if (elapsedNs < watchNs << failures) {
            return List.of();
        }
        long watchedNs = Math.min(elapsedNs, WATCH_NS << MOST_DOUBLINGS);
        long leewayNs = onset == Onset.GRADUAL ? Timing.MS + watchedNs / 100 : watchedNs / 3;
        // A queue that has filled keeps the pace, by losing packets.
        boolean isOverflow = onset == Onset.GRADUAL
                && ((packet.header().sequence() - run.getFirst().header().sequence()) & 0xffff) >= run.size();
        // Over a short watch, jitter can hide a queue's growth.
        boolean mayBeChance = onset == Onset.GRADUAL && hasJitter && failures < MOST_DOUBLINGS - 1;
        if (Math.abs(gainedNs) < leewayNs && !isOverflow && !mayBeChance) {
            return release(routeIsClear);
        }
        boolean hasPausedAgain = onset == Onset.SUDDEN && gainedNs < 0;
        if (hasPausedAgain && gainedNs > -RtpStream.BEHIND_NS) {
            return List.of();
        }
        failures = hasPausedAgain ? failures : Math.min(MOST_DOUBLINGS, failures + 1);
        first = packet;
        run.clear();
        run.add(packet);
        return List.of();
    }

    private List<RtpPacket> release(boolean routeIsClear) {
        if (!routeIsClear) {
            return List.of();
        }
        List<RtpPacket> watched = List.copyOf(run);
        clear();
        return watched;
    }

    void clear() {
        run.clear();
        first = null;
        failures = 0;
        hasJitter = false;
    }
}
