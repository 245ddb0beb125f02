package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.rtp.Reports;
import com.stagecast.relay.edge.rtp.Rtcp;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.webrtc.Connection;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.List;

/** One player's audio as the voice server's thread sees it: the reports both ways, and what its {@link Sealer} must be told. */
final class Track {
    /** Each player has a key of its own, so all can have one source identifier. */
    static final int SSRC = 0x53746167;

    final Format format;
    final Sealer sealer;

    private final Env env;
    private final Connection connection;
    private final Cohort cohort;
    private final Reports reports;
    private final Losses losses;

    Track(Env env, Connection connection, Format format, Cohort cohort) {
        this.env = env;
        this.connection = connection;
        this.format = format;
        this.cohort = cohort;
        reports = connection.reports(format.keys(), new Reports.Share(cohort.numbering.ownShare(), format.sinceNs()));
        losses = new Losses(env);
        sealer = new Sealer(format);
        aim();
    }

    /** Call it when the player has proved another address. */
    void aim() {
        Address path = connection.ice().path();
        long lossyUntilNs = losses.lossyUntilNs();
        cohort.transmitter.courier().tell(() -> sealer.aim(path, lossyUntilNs));
    }

    /** Returns whether it was a report of the player's. */
    boolean onPacket(Reader datagram) {
        List<Rtcp> opened = RtpHeader.isRtcp(datagram) ? reports.open(datagram) : List.of();
        Sent sent = cohort.sent();
        long wasLossyUntilNs = losses.lossyUntilNs();
        for (Rtcp report : opened) {
            env.counters().get("rtcp_reports_total:received").increment();
            report.received().stream()
                    .filter(each -> each.ssrc() == SSRC)
                    .forEach(each ->
                            losses.onReport(each, sent.index() - format.base(), sent.afterSkip() - format.base()));
        }
        if (losses.lossyUntilNs() != wasLossyUntilNs) {
            aim();
        }
        return !opened.isEmpty();
    }

    int packets() {
        return sealer.packets();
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
        int packets = packets();
        Rtcp.Sent sent = packets == 0
                ? null
                : new Rtcp.Sent(
                        Rtcp.ntpOf(env.wallMs()),
                        cohort.sent().place().timestampAt(env.nowNs()),
                        packets,
                        sealer.bytes());
        connection.send(reports.seal(new Rtcp(SSRC, sent, List.of()), isLast));
    }
}
