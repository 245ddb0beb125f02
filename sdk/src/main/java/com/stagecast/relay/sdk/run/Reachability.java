package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Judges, for each destination, whether UDP gets there. A dead server is silent too, and its listeners must not all answer
 * that with a TLS handshake. So one destination's silence counts only if it has never answered, and only after a rejoin's time.
 * But a door's answer says nothing of the brokers' ports, so until one broker has answered, each gets only as long as a first door.
 */
final class Reachability {
    /** A client that starts has asked four doors by then. */
    private static final long FIRST_ANSWER_NS = 500 * Timing.MS;

    /** Longer than the worst round trip and a few retries. */
    private static final long ANY_ANSWER_NS = 1500 * Timing.MS;

    private static final long OWN_ANSWER_NS = 3 * Timing.SECOND;

    /** One question counts for this much silence at most. After that the client is only pausing between its tries. */
    private static final long EACH_QUESTION_NS = 500 * Timing.MS;

    /** A destination that was left alone for this long is judged afresh. */
    private static final long FORGET_AFTER_NS = 5 * Timing.SECOND;

    private final Recent<Silence> destinations = new Recent<>();
    private final Silence ofAll = new Silence();
    private boolean aBrokerHasAnswered;

    private static final class Silence {
        boolean hasAnswered;
        boolean isAwaited;
        boolean hasNoRoute;
        boolean isBroker;
        long firstAskedNs;
        long lastAskedNs;

        /** Its length when the destination was last asked. */
        long countedNs;

        void onAsked(long nowNs) {
            boolean goesOn = isAwaited && nowNs - lastAskedNs < FORGET_AFTER_NS;
            countedNs = goesOn ? lengthNs(nowNs) : 0;
            firstAskedNs = goesOn ? firstAskedNs : nowNs;
            lastAskedNs = nowNs;
            isAwaited = true;
        }

        void onAnswered() {
            hasAnswered = true;
            isAwaited = false;
        }

        long lengthNs(long nowNs) {
            return isAwaited ? countedNs + Math.min(nowNs - lastAskedNs, EACH_QUESTION_NS) : 0;
        }
    }

    /** The client has a datagram for it, whichever way that goes. */
    void onAsked(Address to, long nowNs) {
        Silence own = of(to);
        own.onAsked(nowNs);
        // One that was silent already when another answered on this network says nothing about it.
        boolean isNews = own.firstAskedNs >= (ofAll.isAwaited ? ofAll.firstAskedNs : nowNs);
        if (isNews || !ofAll.hasAnswered || isCutOffFromAll(nowNs)) {
            ofAll.onAsked(nowNs);
        }
        own.hasAnswered &= !isCutOffFromAll(nowNs); // It may be another network by now.
    }

    void onBroker(Address broker) {
        of(broker).isBroker = true;
    }

    void onAnswered(Address from) {
        Silence own = of(from);
        ofAll.onAnswered();
        own.onAnswered();
        aBrokerHasAnswered |= own.isBroker;
    }

    /** What another network let through says nothing of this one, which gets as long to answer as at the start. */
    void onNewNetwork() {
        ofAll.hasAnswered = false;
        aBrokerHasAnswered = false;
        for (Silence each : destinations.values()) {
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
        Silence own = of(to);
        long patienceNs = own.isBroker && !aBrokerHasAnswered ? FIRST_ANSWER_NS : OWN_ANSWER_NS;
        return isCutOffFromAll(nowNs) || own.hasNoRoute || (!own.hasAnswered && own.lengthNs(nowNs) > patienceNs);
    }

    private boolean isCutOffFromAll(long nowNs) {
        return ofAll.lengthNs(nowNs) > (ofAll.hasAnswered ? ANY_ANSWER_NS : FIRST_ANSWER_NS);
    }

    private Silence of(Address destination) {
        return destinations.computeIfAbsent(destination, unknown -> new Silence());
    }
}
