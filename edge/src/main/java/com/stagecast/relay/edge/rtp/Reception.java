package com.stagecast.relay.edge.rtp;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import java.nio.ByteBuffer;
import java.util.List;

/** Counts what arrives of one stream, for the receiver's reports (RFC 3550, appendices A.3 and A.8). */
public final class Reception {
    private static final int MOST_LOST = 0x7fffff;

    private int ssrc;
    private long first;
    private long highest;
    private long packets;
    private long expectedBefore;
    private long packetsBefore;
    private int transit;
    private double jitter;
    private int lastReport;
    private long lastReportNs;

    public void onPacket(RtpHeader header, long index, long nowNs) {
        int newTransit = (int) Opus.ticksOf(nowNs / 1000) - header.timestamp();
        if (packets++ == 0) {
            first = index;
        } else {
            jitter += (Math.abs((double) (newTransit - transit)) - jitter) / 16;
        }
        ssrc = header.ssrc();
        transit = newTransit;
        highest = Math.max(highest, index);
    }

    /** Whether this SRTCP packet is from the stream's source. An encoder's video has reports and indexes of its own. */
    public boolean isReportedBy(Reader datagram) {
        return datagram.limit() >= 8 && ByteBuffer.wrap(datagram.array()).getInt(4) == ssrc;
    }

    public void onReport(Rtcp report, long nowNs) {
        Rtcp.Sent sent = report.sent();
        if (sent != null && report.ssrc() == ssrc) {
            lastReport = (int) (sent.ntp() >>> 16);
            lastReportNs = nowNs;
        }
    }

    /** Starts a new interval. It says nothing of a source that has been silent for the last one. */
    public Rtcp report(int ownSsrc, long nowNs) {
        if (packets == packetsBefore) {
            return new Rtcp(ownSsrc, null, List.of());
        }
        long expected = highest - first + 1;
        long due = expected - expectedBefore;
        long missed = due - (packets - packetsBefore);
        expectedBefore = expected;
        packetsBefore = packets;
        Rtcp.Received received = new Rtcp.Received(
                ssrc,
                missed <= 0 ? 0 : (int) (256 * missed / due),
                Math.clamp(expected - packets, -MOST_LOST, MOST_LOST),
                (int) highest,
                (int) jitter,
                lastReport,
                lastReport == 0 ? 0 : (int) ((nowNs - lastReportNs) * 65_536.0 / Timing.SECOND));
        return new Rtcp(ownSsrc, null, List.of(received));
    }
}
