package com.stagecast.relay.media.broker;

/** When a broker may admit the successor under one notice, by all that it has been told. */
final class Start {
    private static final long NEVER = Long.MAX_VALUE;

    final long notice;
    /** A version of the catalog that has the wait. */
    long scheduledBy;

    private long waitEndsNs = NEVER;
    private long ownHoldoverEndsNs = NEVER;
    private long ownSilenceNs = NEVER;
    private long otherHoldoverEndsNs = NEVER;
    private long otherSilenceNs = NEVER;

    Start(long notice) {
        this.notice = notice;
    }

    /** The brokers' own words spare it the way to the registry and back. */
    long atNs() {
        return Math.min(
                Math.max(waitEndsNs, Math.max(ownHoldoverEndsNs, otherHoldoverEndsNs)),
                Math.max(ownSilenceNs, otherSilenceNs));
    }

    void onWait(long endsNs) {
        waitEndsNs = Math.min(waitEndsNs, endsNs);
    }

    void onOwnLane(long holdoverEndsNs, long silenceNs) {
        ownHoldoverEndsNs = holdoverEndsNs;
        ownSilenceNs = silenceNs;
    }

    void onOtherLane(long holdoverEndsNs, long silenceNs) {
        otherHoldoverEndsNs = Math.min(otherHoldoverEndsNs, holdoverEndsNs);
        otherSilenceNs = Math.min(otherSilenceNs, silenceNs);
    }
}
