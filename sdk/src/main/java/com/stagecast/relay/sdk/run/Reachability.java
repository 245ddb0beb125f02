package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Judges, for each destination, whether UDP gets there. A dead server is silent too, and its listeners must not all answer
 * that with a TLS handshake. So one destination's silence counts only if it has never answered, and only after a rejoin's time.
 * But a door's answer says nothing of the brokers' ports, so until one broker has answered, each gets only as long as a first door.
 * The same holds once all brokers have fallen silent.
 */
final class Reachability {
    /** A client that starts has asked four doors by then. */
    private static final long FIRST_ANSWER_NS = 500 * Timing.MS;

    /** Longer than the worst round trip and a few retries. */
    private static final long ANY_ANSWER_NS = 1500 * Timing.MS;

    private static final long OWN_ANSWER_NS = 3 * Timing.SECOND;

    private final Recent<Destination> destinations = new Recent<>();
    private final Silence ofAll = new Silence();
    private final Silence ofBrokers = new Silence();

    private static final class Destination extends Silence {
        boolean hasNoRoute;
        boolean isBroker;
    }

    /** The client has a datagram for it, whichever way that goes. */
    void onAsked(Address to, long nowNs) {
        Destination own = of(to);
        own.onAsked(nowNs);
        if (own.isNewsOf(ofAll, nowNs) || !ofAll.hasAnswered || isCutOffFromAll(nowNs)) {
            ofAll.onAsked(nowNs);
        }
        own.hasAnswered &= !isCutOffFromAll(nowNs); // It may be another network by now.
        if (own.isBroker && own.hasAnswered && own.isNewsOf(ofBrokers, nowNs)) {
            ofBrokers.onAsked(nowNs);
        }
        if (own.isBroker && ofBrokers.lengthNs(nowNs) > ANY_ANSWER_NS) {
            own.hasAnswered = false;
            ofBrokers.hasAnswered = false;
        }
    }

    void onBroker(Address broker) {
        of(broker).isBroker = true;
    }

    void onAnswered(Address from) {
        Destination own = of(from);
        ofAll.onAnswered();
        own.onAnswered();
        if (own.isBroker) {
            ofBrokers.onAnswered();
        }
    }

    /** What another network let through says nothing of this one, which gets as long to answer as at the start. */
    void onNewNetwork() {
        ofAll.hasAnswered = false;
        ofBrokers.hasAnswered = false;
        for (Destination each : destinations.values()) {
            each.hasAnswered = false;
            each.hasNoRoute = false;
        }
    }

    /** The platform has said whether it has a way to any of the destination's addresses. */
    void onSent(Address to, boolean hasRoute) {
        of(to).hasNoRoute = !hasRoute;
    }

    boolean hasRoute(Address to) {
        return !of(to).hasNoRoute;
    }

    long unansweredNs(Address to, long nowNs) {
        return of(to).lengthNs(nowNs);
    }

    boolean isCutOff(Address to, long nowNs) {
        Destination own = of(to);
        long patienceNs = own.isBroker && !ofBrokers.hasAnswered ? FIRST_ANSWER_NS : OWN_ANSWER_NS;
        return isCutOffFromAll(nowNs) || own.hasNoRoute || (!own.hasAnswered && own.lengthNs(nowNs) > patienceNs);
    }

    boolean isCutOffFromAll(long nowNs) {
        return ofAll.lengthNs(nowNs) > (ofAll.hasAnswered ? ANY_ANSWER_NS : FIRST_ANSWER_NS);
    }

    private Destination of(Address destination) {
        return destinations.computeIfAbsent(destination, unknown -> new Destination());
    }
}
