package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.wire.Timing;

/**
 * Whether a listener has just joined amid a crowd. Its server's audio then comes, but late, since all the joins stand in
 * one queue with it. That queue drains by itself unless the crowd adds to it, and a failover sends ten times as much as the
 * join did. So a listener that is settling asks nobody for help for as long as its server is heard at all, unless its standby or
 * its spare shows that the queue is not in front of every server.
 */
final class Settling {
    /** After this long, late audio is no longer put down to the joins. */
    private static final long LONGEST_NS = 10 * Timing.SECOND;

    /** It has settled once nothing has been late for this long. */
    private static final long CALM_NS = Timing.SECOND;

    /** Longer than any bundle, and than the time between two beacons. */
    static final long SERVER_SILENT_NS = 200 * Timing.MS;

    private long usualNs;
    private long calmAtNs;
    private long lateUntilNs;
    private long crowdedUntilNs;
    private long lastDelayNs;
    private long endsAtNs;
    private boolean hasAskedStandby;

    /** Takes how long an answer takes on this link when no queue is in its way. */
    void onJoined(long usualAnswerNs, long nowNs) {
        usualNs = usualAnswerNs;
        calmAtNs = nowNs + CALM_NS;
        lateUntilNs = 0;
        crowdedUntilNs = 0;
        hasAskedStandby = false;
        endsAtNs = nowNs + LONGEST_NS;
    }

    /** Something has come from the server, and its round trip has taken this long. */
    void onDelay(long delayNs, long nowNs) {
        lastDelayNs = delayNs;
        if (nowNs < Math.max(calmAtNs, crowdedUntilNs) && delayNs - usualNs > Reception.FLAW_NS) {
            crowdedUntilNs = Math.min(endsAtNs, nowNs + CALM_NS);
            if (nowNs < calmAtNs) {
                calmAtNs = crowdedUntilNs;
                lateUntilNs = crowdedUntilNs;
            }
        }
    }

    void onHearing() {
        hasAskedStandby = false;
    }

    /** Whether to ping the standby out of turn, which is so once for each silence. */
    boolean tryAskStandby() {
        boolean isFirst = !hasAskedStandby;
        hasAskedStandby = true;
        return isFirst;
    }

    /** An answer that takes longer has stood in a queue. A crowd slows every server a little. */
    long promptNs() {
        return usualNs + Reception.FLAW_NS;
    }

    /** The standby or the spare of a listener who hears nothing has answered after this long. */
    void onBackupAnswer(long delayNs) {
        if (delayNs <= promptNs() || 2 * delayNs < lastDelayNs) {
            calmAtNs = 0;
            lateUntilNs = 0;
        }
    }

    /** Whether the queue that it joined through still stands, be it in front of one server or of all. Repeated pings would add to it. */
    boolean isCrowded(long nowNs) {
        return nowNs < crowdedUntilNs;
    }

    /** Whether the last delay bears that out. It does not if the handshake was slow only because it was lost. */
    boolean isStillCrowded(long nowNs) {
        return isCrowded(nowNs) && lastDelayNs - usualNs > Reception.FLAW_NS;
    }

    boolean isOn(long nowNs) {
        return nowNs < lateUntilNs;
    }

    /** Until when to ask for no help, unless the server is heard again. */
    long quietUntilNs(Line server) {
        return Math.min(lateUntilNs, server.heardNs() + SERVER_SILENT_NS);
    }
}
