package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.protocol.wire.Timing;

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
    private long transitNs;
    private long forgivenNs;
    private boolean hasReported;

    /** By which it is slower than it has been. */
    long delayNs() {
        return delayNs;
    }

    /** Whether packets that lag this much may be younger than that. A sender that answers checks must have answered at that lag. */
    boolean allowsSlip(long lagNs) {
        return lagNs - delayNs > JITTER_NS && !(answersChecks() && lagNs - answeredLagNs > JITTER_NS);
    }

    /** No route is slower than a packet that has just come by it. */
    void onPacket(long lagNs) {
        long goneNs = Math.max(0, delayNs - lagNs);
        delayNs -= goneNs;
        transitNs -= goneNs;
        answeredLagNs = Math.min(answeredLagNs, lagNs);
    }

    void onForgiven(long lagNs) {
        answeredLagNs = delayNs;
        forgivenNs += lagNs;
    }

    /** {@code lagNs} is that of the packets which came with the answer. */
    void onRoundTrip(long roundTripNs, long lagNs) {
        leastRoundTripNs = Math.min(leastRoundTripNs, roundTripNs);
        delayNs = Math.min(lagNs, roundTripNs - leastRoundTripNs);
        answeredLagNs = lagNs;
    }

    /**
     * Takes a report's arrival on our clock, less its departure on the sender's. Returns how much of what was forgiven since the
     * last report was the route's after all. A delay that the packets have not had is a step of the sender's clock.
     */
    long onReport(long newTransitNs, long lagNs) {
        if (answersChecks()) {
            return 0;
        }
        long reportedNs = hasReported ? delayNs + newTransitNs - transitNs : 0;
        if (reportedNs <= lagNs + forgivenNs + RtpStream.BEHIND_NS) {
            delayNs = Math.clamp(reportedNs, 0, lagNs + forgivenNs);
        }
        transitNs = newTransitNs;
        forgivenNs = 0;
        hasReported = true;
        return Math.max(0, delayNs - lagNs);
    }

    private boolean answersChecks() {
        return leastRoundTripNs != Long.MAX_VALUE;
    }
}
