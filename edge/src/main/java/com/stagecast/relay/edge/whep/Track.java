package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.rtp.Red;
import com.stagecast.relay.edge.rtp.Reports;
import com.stagecast.relay.edge.rtp.Rtcp;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.rtp.Srtp;
import com.stagecast.relay.edge.webrtc.Connection;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of one player's audio. A player that reports loss gets each packet a second time with the next: inside
 * it if the player takes redundant audio, and otherwise as a copy, which SRTP drops if the first arrived.
 */
final class Track {
    /** Each player has a key of its own, so all can have one source identifier. */
    static final int SSRC = 0x53746167;

    final Format format;

    private final Env env;
    private final Connection connection;
    private final Srtp srtp;
    private final Reports reports;
    private final Losses losses;
    private @Nullable Packet last;
    private @Nullable Writer copyOfLast;
    private int packets;
    private int bytes;

    /** What the server can spare for repairs. */
    enum Spare {
        NOTHING,
        BYTES,
        DATAGRAMS
    }

    Track(Env env, Connection connection, Format format, int share) {
        this.env = env;
        this.connection = connection;
        this.format = format;
        srtp = new Srtp(format.keys().sending());
        reports = connection.reports(format.keys(), new Reports.Share(share, format.sinceNs()));
        losses = new Losses(env);
    }

    /** Returns how many bytes it sent, which is none while the player has proved no address. */
    int send(Writer scratch, Packet packet, Spare spare, long nowNs) {
        boolean repairs = spare != Spare.NOTHING && losses.isLossy(nowNs);
        Packet earlier = repairs && last != null && last.isInTime(nowNs) ? last : null;
        int sentBytes = earlier != null && copyOfLast != null ? repeat(copyOfLast, earlier.deadlineNs()) : 0;
        byte[] red = earlier == null ? null : withEarlier(earlier, packet);
        byte[] payload = red == null ? packet.payload() : red;
        int type = red == null ? format.payloadType() : format.redType().orElseThrow();
        long index = packet.index() - format.base();
        Timeline place = packet.place();
        new RtpHeader(false, place.afterSilence(), type, (int) index, place.timestamp(), SSRC).write(scratch.clear());
        srtp.seal(scratch, payload, index);
        long deadlineNs =
                Math.min(packet.deadlineNs(), earlier == null || red == null ? Long.MAX_VALUE : earlier.deadlineNs());
        if (!connection.sendBy(deadlineNs, scratch)) {
            return 0;
        }
        boolean copies = repairs && spare == Spare.DATAGRAMS && format.redType().isEmpty();
        copyOfLast = copies ? new Writer().raw(scratch.array(), 0, scratch.length()) : null;
        last = packet;
        losses.onSent(index);
        packets++;
        bytes += payload.length;
        return sentBytes + scratch.length();
    }

    /** Returns whether it was a report of the player's. */
    boolean onPacket(Reader datagram) {
        List<Rtcp> opened = RtpHeader.isRtcp(datagram) ? reports.open(datagram) : List.of();
        for (Rtcp report : opened) {
            env.counters().get("rtcp_reports_total:received").increment();
            report.received().stream().filter(each -> each.ssrc() == SSRC).forEach(losses::onReport);
        }
        return !opened.isEmpty();
    }

    boolean isStrained() {
        return losses.isStrained();
    }

    /** Returns when the next is due. */
    long reportIfDue() {
        if (reports.isDue()) {
            report(false);
        }
        return reports.dueNs();
    }

    /** The stream's clock is tied to the time of capture, so a player can work out how far behind the speaker it is. */
    void report(boolean isLast) {
        Rtcp.Sent sent = last == null
                ? null
                : new Rtcp.Sent(Rtcp.ntpOf(env.wallMs()), last.place().timestampAt(env.nowNs()), packets, bytes);
        connection.send(reports.seal(new Rtcp(SSRC, sent, List.of()), isLast));
    }

    private int repeat(Writer copy, long deadlineNs) {
        env.counters().get("whep_repairs_total:copy").increment();
        return connection.sendBy(deadlineNs, copy) ? copy.length() : 0;
    }

    private byte @Nullable [] withEarlier(Packet earlier, Packet packet) {
        if (format.redType().isEmpty()) {
            return null;
        }
        int ticksAgo = packet.place().timestamp() - earlier.place().timestamp();
        byte[] red = Red.of(format.payloadType(), earlier.payload(), ticksAgo, packet.payload());
        env.counters().get("whep_repairs_total:red").add(red == null ? 0 : 1);
        return red;
    }
}
