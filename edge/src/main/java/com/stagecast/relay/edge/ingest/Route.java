package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/**
 * How much of a stream's lag lies on its way here. By its packets alone, a route that has gained a delay looks just like an
 * encoder whose timestamps have slipped. The round trip of a check tells them apart, and so does the clock in a sender's reports.
 */
final class Route {
    /** Lags that differ by less than this may differ by jitter alone. */
    static final long JITTER_NS = 50 * Timing.MS;

    private long leastRoundTripNs = Long.MAX_VALUE;
    private long delayNs;
    private long answeredLagNs;
    private long forgivenNs;

    /** That of a report on the route at its quickest. */
    private long quickTransitNs;

    private boolean restarted;
    private @Nullable Report last;
    private @Nullable Report unjudged;

    /** Its transit is its arrival on our clock, less its departure on the sender's. */
    private record Report(long arrivalNs, long transitNs) {}

    /**
     * How much lag a sender's slow clock is taken to add in this time: 1%. On a route that has become slower it is 0.1%, which
     * covers any crystal, or the allowance would soon make up the route's delay.
     */
    static long driftNs(long elapsedNs, long delayNs) {
        return elapsedNs / (delayNs > RtpStream.BEHIND_NS ? 1000 : 100);
    }

    /** By which it is slower than it has been. */
    long delayNs() {
        return delayNs;
    }

    /** Whether packets that lag this much may be younger than that. A sender that answers checks must have answered at that lag. */
    boolean allowsSlip(long lagNs) {
        return lagNs - delayNs > JITTER_NS && !(answersChecks() && lagNs - answeredLagNs > JITTER_NS);
    }

    /**
     * {@code driftNs} has been taken off its lag. Returns how much of what was forgiven before a report was the route's after all.
     */
    long onPacket(long lagNs, long driftNs) {
        forgivenNs += Math.max(0, driftNs);
        long olderNs = 0;
        if (unjudged != null) {
            judge(unjudged, lagNs);
            unjudged = null;
            olderNs = Math.max(0, delayNs - lagNs);
        }
        // No route is slower than a packet that has just come by it.
        delayNs = Math.min(delayNs, lagNs + olderNs);
        answeredLagNs = Math.min(answeredLagNs, lagNs);
        return olderNs;
    }

    void onForgiven(long lagNs) {
        answeredLagNs = delayNs;
        forgivenNs += lagNs;
    }

    /** The sender has restarted, so its next report is believed only if it shows a delay that the route has had. Any other is put down to its clock. */
    void onRestart() {
        restarted = true;
        unjudged = null;
    }

    /** {@code lagNs} is that of the packets which came with the answer. */
    void onRoundTrip(long roundTripNs, long lagNs) {
        leastRoundTripNs = Math.min(leastRoundTripNs, roundTripNs);
        delayNs = Math.min(lagNs, roundTripNs - leastRoundTripNs);
        answeredLagNs = lagNs;
    }

    /** It is judged with the next packet, since it may itself be the first datagram on a slower route. */
    void onReport(long arrivalNs, long sentWallNs) {
        if (answersChecks()) {
            return;
        }
        Report report = new Report(arrivalNs, arrivalNs - sentWallNs);
        long grownNs = report.transitNs - quickTransitNs;
        boolean hasNewClock = restarted && (grownNs < -JITTER_NS || grownNs > delayNs + JITTER_NS);
        restarted = false;
        if (last == null || hasNewClock) {
            quickTransitNs = report.transitNs - delayNs;
        } else {
            quickTransitNs += Math.min(grownNs, driftNs(arrivalNs - last.arrivalNs, grownNs));
        }
        last = report;
        unjudged = report;
    }

    private void judge(Report report, long lagNs) {
        long reportedNs = report.transitNs - quickTransitNs;
        if (reportedNs <= lagNs + forgivenNs + RtpStream.BEHIND_NS) {
            delayNs = Math.min(reportedNs, lagNs + forgivenNs);
        } else {
            // A delay that the packets have not had is a step of the sender's clock.
            quickTransitNs = report.transitNs - delayNs;
        }
        forgivenNs = 0;
    }

    private boolean answersChecks() {
        return leastRoundTripNs != Long.MAX_VALUE;
    }
}
