package com.stagecast.relay.edge.rtp;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one end of a stream reports (RFC 3550, section 6). Other kinds of RTCP are skipped.
 *
 * @param sent what it has sent, or null if it sends no audio
 * @param received how each source reaches it
 */
public record Rtcp(int ssrc, @Nullable Sent sent, List<Received> received) {
    private static final int VERSION = 0x80;
    private static final int SENDER_REPORT = 200;
    private static final int RECEIVER_REPORT = 201;
    private static final int SOURCE_DESCRIPTION = 202;
    private static final int GOODBYE = 203;
    private static final int CNAME = 1;
    private static final long SECONDS_FROM_1900_TO_1970 = 2_208_988_800L;

    /** Totals so far. {@code ntp} is the wall clock at the moment when the stream's clock reads {@code timestamp} */
    public record Sent(long ntp, int timestamp, int packets, int bytes) {
        /** Since 1900. */
        public long wallNs() {
            return (ntp >>> 32) * Timing.SECOND + (((ntp & 0xffffffffL) * Timing.SECOND) >>> 32);
        }
    }

    /**
     * How one source arrives.
     *
     * @param lostOf256 the share that was lost since the report before
     * @param lastReport the middle of the {@code ntp} of the source's last report, or 0
     * @param sinceReport how long ago that came, in 65,536ths of a second
     */
    public record Received(
            int ssrc, int lostOf256, int lost, int highest, int jitterTicks, int lastReport, int sinceReport) {
        /** For the source, as this arrives. It is 0 until one of the source's own reports has got through. */
        public long roundTripNs(long wallMs) {
            int ticks = (int) (ntpOf(wallMs) >>> 16) - lastReport - sinceReport;
            return lastReport == 0 ? 0 : (ticks * Timing.SECOND) >> 16;
        }
    }

    public static long ntpOf(long wallMs) {
        return ((wallMs / 1000 + SECONDS_FROM_1900_TO_1970) << 32) | ((wallMs % 1000 << 32) / 1000);
    }

    /** The reports in a compound or reduced-size packet. */
    public static List<Rtcp> read(byte[] packet) {
        List<Rtcp> reports = new ArrayList<>();
        for (Reader all = new Reader(packet); all.remaining() > 0; ) {
            int first = all.u8();
            int type = all.u8();
            Reader in = new Reader(all.raw(4 * all.u16()));
            if ((first & 0xc0) != VERSION) {
                throw new MalformedException("not RTCP version 2");
            }
            if (type == SENDER_REPORT || type == RECEIVER_REPORT) {
                reports.add(readReport(in, type == SENDER_REPORT, first & 0x1f));
            }
        }
        return reports;
    }

    /** A compound packet: this report, the name of its source, and a goodbye if it is the last. */
    public byte[] toPacket(String cname, boolean isLast) {
        Writer out = new Writer();
        Writer body = RtpHeader.u32(new Writer(), ssrc);
        if (sent != null) {
            words(body.u64(sent.ntp()), sent.timestamp(), sent.packets(), sent.bytes());
        }
        for (Received each : received) {
            int losses = (each.lostOf256() << 24) | (each.lost() & 0xffffff);
            words(body, each.ssrc(), losses, each.highest(), each.jitterTicks());
            words(body, each.lastReport(), each.sinceReport());
        }
        append(out, sent == null ? RECEIVER_REPORT : SENDER_REPORT, received.size(), body);
        byte[] name = cname.getBytes(StandardCharsets.UTF_8);
        RtpHeader.u32(body.clear(), ssrc).u8(CNAME).u8(name.length).raw(name);
        append(out, SOURCE_DESCRIPTION, 1, body.padTo(body.length() / 4 * 4 + 4));
        if (isLast) {
            append(out, GOODBYE, 1, RtpHeader.u32(body.clear(), ssrc));
        }
        return out.toBytes();
    }

    private static Rtcp readReport(Reader in, boolean sends, int count) {
        int ssrc = RtpHeader.u32(in);
        Sent sent = sends ? new Sent(in.u64(), RtpHeader.u32(in), RtpHeader.u32(in), RtpHeader.u32(in)) : null;
        List<Received> received = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            received.add(new Received(
                    RtpHeader.u32(in),
                    in.u8(),
                    ((byte) in.u8() << 16) | in.u16(),
                    RtpHeader.u32(in),
                    RtpHeader.u32(in),
                    RtpHeader.u32(in),
                    RtpHeader.u32(in)));
        }
        return new Rtcp(ssrc, sent, received);
    }

    private static void words(Writer out, int... words) {
        for (int word : words) {
            RtpHeader.u32(out, word);
        }
    }

    private static void append(Writer out, int type, int count, Writer body) {
        out.u8(VERSION | count).u8(type).u16(body.length() / 4).raw(body.array(), 0, body.length());
    }
}
