package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Gives RTP packets what a frame needs: a count, a place on a timeline and a capture time. Two servers that get the same
 * packets give them the same counts and places, whenever each began.
 */
final class RtpStream {
    private static final long WRAP = 1 << 16;

    /** A backlog is read in moments. Packets that stay behind for this long come from an encoder that started over. */
    private static final long RESTARTED_AFTER_NS = 500 * Timing.MS;

    private static final long BEHIND_NS = 100 * Timing.MS;
    private static final long BEHIND_PACKETS = 25;

    /** How much slower than ours the encoder's clock may run: 1%. */
    private static final long DRIFT_DIVISOR = 100;

    private final Lag countLag = new Lag();
    private final Lag clockLag = new Lag();
    private long highest = -1;
    private int timestamp;
    private long captureNs;

    record Place(long count, long mediaUs, long captureNs) {}

    private static final class Lag {
        private boolean behind;
        private long sinceNs;

        boolean hasLasted(boolean isBehind, long nowNs) {
            sinceNs = behind ? sinceNs : nowNs;
            boolean lasted = isBehind && nowNs - sinceNs >= RESTARTED_AFTER_NS;
            behind = isBehind && !lasted;
            return lasted;
        }
    }

    /** {@code brokersHighest} is the highest count that any twin has had admitted, and negative if there is none. */
    Place place(RtpHeader header, long brokersHighest, long nowNs) {
        captureNs = highest < 0 ? nowNs : capture(header, nowNs);
        timestamp = header.timestamp();

        long known = Math.max(highest, brokersHighest);
        long count = known < 0 ? WRAP + header.sequence() : header.indexNear(known);
        if (countLag.hasLasted(count < known - BEHIND_PACKETS, nowNs) || count < 0) {
            count += WRAP;
        }
        highest = Math.max(highest, count);
        return new Place(count, Opus.microsecondsOf(Integer.toUnsignedLong(timestamp)), captureNs);
    }

    /** A packet is as old as it is late by its timestamp, so audio that queued during a stall is not taken for fresh. */
    private long capture(RtpHeader header, long nowNs) {
        long stepNs = Opus.microsecondsOf(header.timestamp() - timestamp) * 1000;
        long dueNs = captureNs + stepNs + stepNs / DRIFT_DIVISOR;
        return clockLag.hasLasted(nowNs - dueNs > BEHIND_NS, nowNs) ? nowNs : Math.min(nowNs, dueNs);
    }
}
