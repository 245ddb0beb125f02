package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.live.Route;
import org.jspecify.annotations.Nullable;

/**
 * Measures by how much an encoder's route is slower than it has been. By its packets alone, that looks just like a pause. The
 * round trip of a check tells them apart, and so, later and less surely, does the clock in a sender's reports.
 */
final class RouteDelay implements Route {
    /** Delays that differ by less than this may differ by jitter alone. */
    static final long JITTER_NS = 50 * Timing.MS;

    private static final long NONE = Long.MAX_VALUE;

    private long leastRoundTripNs = NONE;
    private long routeNs;
    private long lastDelayNs;

    /** The delay that packets would have had on the route at its quickest, when that was last measured. */
    private long measuredOriginNs = NONE;

    /** That of a report on the route at its quickest. */
    private long quickTransitNs;

    /** Whether its packets fell behind between its last two reports, and its route did not. It is then believed until its next. */
    private boolean losesCapture;

    private boolean restarted;
    private @Nullable Report last;
    private @Nullable Report unjudged;

    /** Its transit is its arrival on our clock, less its departure on the sender's. */
    private record Report(long arrivalNs, long transitNs) {}

    @Override
    public long shareOf(long delayNs, long originNs) {
        lastDelayNs = delayNs;
        if (measuredOriginNs == NONE) {
            measuredOriginNs = delayNs - routeNs;
            return routeNs;
        }
        // No route is slower than a packet that has just come by it.
        routeNs = Math.min(routeNs, Math.max(0, delayNs - originNs));
        measuredOriginNs = Math.min(measuredOriginNs, delayNs - routeNs);
        if (answersChecks()) { // whatever no answer has cleared may be the route's
            return delayNs - measuredOriginNs;
        }
        if (unjudged == null) {
            return routeNs;
        }
        long formerRouteNs = routeNs;
        long formerOriginNs = measuredOriginNs;
        judge(unjudged, delayNs - formerOriginNs);
        unjudged = null;
        measuredOriginNs = delayNs - routeNs;
        losesCapture = measuredOriginNs - formerOriginNs > RtpStream.BEHIND_NS && routeNs <= RtpStream.BEHIND_NS;
        // What the route has gained was taken for a pause, and comes off the origin.
        long gainedNs = routeNs - formerRouteNs;
        return gainedNs > JITTER_NS
                ? Math.max(routeNs, delayNs - Math.max(formerOriginNs, originNs - gainedNs))
                : routeNs;
    }

    @Override
    public boolean showsQueues() {
        return answersChecks() || losesCapture;
    }

    private boolean answersChecks() {
        return leastRoundTripNs != NONE;
    }

    /** Its packets' delays begin anew, on the same route. So may the clock in its reports. */
    void onRestart() {
        measuredOriginNs = NONE;
        restarted = true;
        unjudged = null;
    }

    /** The answer has come with the last packet. */
    void onRoundTrip(long roundTripNs) {
        leastRoundTripNs = Math.min(leastRoundTripNs, roundTripNs);
        if (measuredOriginNs != NONE) {
            routeNs = Math.min(lastDelayNs - measuredOriginNs, roundTripNs - leastRoundTripNs);
            measuredOriginNs = lastDelayNs - routeNs;
        }
    }

    /** It is judged with the next packet, since it may itself be the first datagram on a slower route. */
    void onReport(long arrivalNs, long sentWallNs) {
        Report report = new Report(arrivalNs, arrivalNs - sentWallNs);
        long grownNs = report.transitNs - quickTransitNs;
        if (last == null || (restarted && (grownNs < -JITTER_NS || grownNs > routeNs + JITTER_NS))) {
            quickTransitNs = report.transitNs - routeNs;
        } else {
            // A sender's clock may be 1% slow. On a slower route that is 0.1%, or it would soon make up the route's
            // delay.
            long elapsedNs = arrivalNs - last.arrivalNs;
            quickTransitNs += Math.min(grownNs, elapsedNs / (grownNs > RtpStream.BEHIND_NS ? 1000 : 100));
        }
        restarted = false;
        last = report;
        unjudged = report;
    }

    private void judge(Report report, long packetsGrewNs) {
        long reportedNs = report.transitNs - quickTransitNs;
        if (reportedNs <= packetsGrewNs + RtpStream.BEHIND_NS) {
            routeNs = Math.min(reportedNs, packetsGrewNs);
        } else {
            // A delay that the packets have not had is a step of the sender's clock.
            quickTransitNs = report.transitNs - routeNs;
        }
    }
}
