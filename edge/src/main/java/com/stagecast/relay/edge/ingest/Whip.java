package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.dtls.SrtpKeys;
import com.stagecast.relay.edge.rtp.AudioLevel;
import com.stagecast.relay.edge.rtp.Reception;
import com.stagecast.relay.edge.rtp.Reports;
import com.stagecast.relay.edge.rtp.Rtcp;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.rtp.Srtp;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.webrtc.Connection;
import com.stagecast.relay.edge.webrtc.WebRtcPort;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.secure.ReplayWindow;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** A WebRTC encoder's connection: it opens the audio packets, reports on how they arrive, and drops the rest. */
public final class Whip implements Connection.Events {
    /** A stream that has fallen behind waits for the answer to a check. Each further one waits twice as long, up to the usual. */
    private static final long QUICK_CHECK_NS = 40 * Timing.MS;

    private static final long USUAL_CHECK_NS = Timing.SECOND;

    private final Source source;
    private final WebRtcPort port;
    private final Counters counters;
    private final Connection connection;
    private final int payloadType;
    private final int levelId;
    private final ReplayWindow received = new ReplayWindow();
    private final Reception reception = new Reception();
    private @Nullable SrtpKeys keys;
    private @Nullable Srtp srtp;
    private @Nullable Reports reports;
    private boolean started;
    private long checkAtNs;
    private long checkedLagNs;
    private long checkAfterNs = QUICK_CHECK_NS;

    private Whip(Source source, WebRtcPort port, Description offer, Counters counters) {
        this.source = source;
        this.port = port;
        this.counters = counters;
        payloadType = offer.payloadType();
        levelId = offer.levelId();
        connection = port.accept(offer, this);
    }

    /** Answers the offer, and feeds the source from then on. */
    public static void accept(
            Source source, WebRtcPort port, Node self, Description offer, Counters counters, Client client) {
        Connection connection = new Whip(source, port, offer, counters).connection;
        // A goodbye hangs ffmpeg, which picks its own role, for good. Without one, it exits when its checks go
        // unanswered.
        boolean takesGoodbye = offer.takesEitherRole();
        source.whenEnded(() -> connection.close(takesGoodbye));
        client.onOpened(source, port.answer(offer, connection, List.of(self), OptionalInt.empty()));
    }

    @Override
    public void onLikelyKeys(SrtpKeys likely) {
        keys = likely;
        srtp = new Srtp(likely.receiving());
    }

    @Override
    public void onKeys(SrtpKeys agreed) {
        if (reports == null) {
            srtp = new Srtp(agreed.receiving());
            reports = connection.reports(agreed, Reports.Share.first(source.nowNs()));
            source.expectPacket();
        }
    }

    /** A browser's encoder adds error correction by the loss that it is told of. */
    @Override
    public long onTend() {
        if (reports != null && reports.isDue()) {
            int ssrc = (int) connection.ice().credentials().id();
            connection.send(reports.seal(reception.report(ssrc, source.nowNs()), false));
        }
        return reports == null ? Long.MAX_VALUE : reports.dueNs();
    }

    @Override
    public void onPacket(Reader packet) {
        if (RtpHeader.isRtcp(packet)) {
            if (reports != null && reception.isReportedBy(packet)) {
                reports.open(packet).forEach(this::onReport);
            }
            return;
        }
        RtpHeader header = RtpHeader.read(packet);
        if (srtp == null || header.payloadType() != payloadType) {
            counters.dropped("ingest_not_audio").increment();
            return;
        }
        int level = AudioLevel.in(packet.array(), packet.position(), levelId);
        long index = started ? header.indexNear(received.highest()) : header.sequence();
        byte[] body =
                received.isNew(index) ? srtp.open(packet.array(), packet.position(), packet.limit(), index) : null;
        if (body == null) {
            counters.dropped("forged_or_replayed").increment();
            return;
        }
        if (reports == null && keys != null) {
            connection.onProvedKeys();
            onKeys(keys);
        }
        started = true;
        received.add(index);
        reception.onPacket(header, index, source.nowNs());
        connection.ice().heard();
        source.send(new RtpPacket(header, header.withoutPadding(body), port.arrivalNs(), level));
        timeRoute(source.stream().lagNs());
    }

    private void timeRoute(long lagNs) {
        boolean hasFallenBehind = lagNs > Math.max(RtpStream.BEHIND_NS, checkedLagNs + RouteDelay.JITTER_NS);
        if (hasFallenBehind || source.nowNs() >= checkAtNs) {
            checkAfterNs = hasFallenBehind ? QUICK_CHECK_NS : Math.min(2 * checkAfterNs, USUAL_CHECK_NS);
            checkedLagNs = lagNs;
            checkAtNs = source.nowNs() + checkAfterNs;
            connection.ice().time(askedNs -> source.stream().onRoundTrip(port.arrivalNs() - askedNs));
        }
        checkedLagNs = Math.min(checkedLagNs, lagNs);
    }

    private void onReport(Rtcp report) {
        reception.onReport(report, source.nowNs());
        Rtcp.Sent sent = report.sent();
        if (sent != null) {
            source.stream().onReport(sent, port.arrivalNs());
        }
    }

    @Override
    public void onLost() {
        source.close();
    }
}
