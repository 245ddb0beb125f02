package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.edge.rtp.Rtcp;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.live.LiveClock;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Dates the packets of an encoder across a network. Each gets a date at once, by which it may be too old to be played. If it turns
 * out to follow a pause, it gets a second, so a pause costs a short delay and no audio.
 */
final class RtpClock {
    /** A packet that is further out of line than this was not merely overtaken. */
    static final long REORDERED_PACKETS = 25;

    /** Encoders draw their first timestamp at random, out of a day's worth. A report's runs on through pauses. */
    private static final long SAME_RUN_NS = 60 * Timing.SECOND;

    private final RouteDelay route = new RouteDelay();
    private LiveClock<Sent> clock = new LiveClock<>(route);
    private @Nullable RtpPacket newest;
    private long stampNs;

    /**
     * @param leaps whether its timestamp has nothing to do with those before it
     * @param resumes whether it is the first to be dated anew after a pause
     */
    record Dated(RtpPacket packet, long captureNs, boolean leaps, boolean resumes) {}

    /** A packet, and the date that it got at once. */
    private static final class Sent {
        final RtpPacket packet;
        long captureNs = Long.MAX_VALUE;

        Sent(RtpPacket packet) {
            this.packet = packet;
        }
    }

    /** Returns the packets that have a new date, and then this one. */
    List<Dated> date(RtpPacket packet) {
        boolean leaps = false;
        if (newest != null) {
            long stepNs = packet.afterNs(newest);
            int ahead = packet.numbersAfter(newest);
            if (ahead <= 0 && ahead >= -REORDERED_PACKETS && stepNs <= 0) {
                return List.of(new Dated(packet, newest.arrivalNs() - lagNs() + stepNs, false, false));
            }
            long earlyNs = stepNs - (packet.arrivalNs() - newest.arrivalNs()) - lagNs();
            leaps = earlyNs > Timing.MAX_AGE_NS;
            stampNs += stepNs;
            if (showsRestart(packet, newest)) {
                leaps = true;
                onRestart();
            }
        }
        newest = packet;
        Sent sent = new Sent(packet);
        List<Dated> dated = new ArrayList<>();
        for (var each : clock.onRead(sent, stampNs, packet.durationUs() * 1000L, packet.arrivalNs(), true)) {
            if (each.captureNs() - RouteDelay.JITTER_NS > each.sound().captureNs) {
                dated.add(new Dated(each.sound().packet, each.captureNs(), false, dated.isEmpty()));
            }
        }
        sent.captureNs = packet.arrivalNs() - lagNs();
        dated.add(new Dated(packet, sent.captureNs, leaps, false));
        return dated;
    }

    /** No route makes timestamps run back, and no backlog is so long. */
    static boolean showsRestart(RtpPacket packet, RtpPacket before) {
        long stepNs = packet.afterNs(before);
        return stepNs < -Timing.SECOND || stepNs - (packet.arrivalNs() - before.arrivalNs()) > SAME_RUN_NS;
    }

    /** How much later the newest packet came than its timestamp says. */
    long lagNs() {
        return newest == null ? 0 : clock.lagNs();
    }

    /** The next packet begins a new run of the encoder, and is only as old as its route has made it. */
    void onRestart() {
        route.onRestart();
        clock = new LiveClock<>(route);
        newest = null;
    }

    void onRoundTrip(long roundTripNs) {
        route.onRoundTrip(roundTripNs);
    }

    /** Takes a sender's report, which may be that of another encoder with the same SSRC. */
    void onReport(Rtcp.Sent report, long arrivalNs) {
        int apart = newest == null ? 0 : report.timestamp() - newest.header().timestamp();
        if (Math.abs(Opus.microsecondsOf(apart)) * 1000 <= SAME_RUN_NS) {
            route.onReport(arrivalNs, report.wallNs());
        }
    }
}
