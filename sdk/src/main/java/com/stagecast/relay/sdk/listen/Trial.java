package com.stagecast.relay.sdk.listen;

/** For how much longer a standby has been better than the server than it has been worse, while both play. */
final class Trial {
    /** A trial is this much slower while the server still plays now and then, or while the standby is poor. */
    private static final int DOUBTFUL = 3;

    private long lookedNs;
    private long leadNs;
    private int verdict;
    private long limpsUntilNs;

    /** From now on the standby is the better (1), the worse (-1) or neither. */
    void setVerdict(int newVerdict) {
        verdict = newVerdict;
    }

    boolean favoursStandby() {
        return verdict > 0;
    }

    /** The server has been losing datagrams, so a silence may be more of the same. */
    void onServerLosing() {
        limpsUntilNs = lookedNs + DOUBTFUL * Failover.TRIAL_NS;
    }

    /** Counts the time since the last look. */
    void advance(Failover.Standby standby, long nowNs) {
        boolean poor = standby.isPoor() && !standby.isUnasked();
        long gainedNs = verdict * (nowNs - lookedNs) / (poor ? DOUBTFUL : 1);
        // Where both servers lose datagrams, a run of them says nothing about which is the better.
        leadNs = poor && nowNs < limpsUntilNs ? 0 : Math.max(0, leadNs + gainedNs);
        lookedNs = nowNs;
    }

    boolean isWonBy(Failover.Standby standby) {
        return leadNs >= standby.trialNs() * (lookedNs < limpsUntilNs && !standby.isUnasked() ? DOUBTFUL : 1);
    }

    void forget() {
        leadNs = 0;
        verdict = 0;
        limpsUntilNs = 0;
    }
}
