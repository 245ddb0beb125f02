package com.stagecast.relay.core;

/** A limit on how often something may happen. Each time costs a stretch of time, and a burst may run that far ahead. */
public final class Allowance {
    private final long costNs;
    private final long burstNs;
    private long spentUntilNs;

    public Allowance(long costNs, long burstNs) {
        this.costNs = costNs;
        this.burstNs = burstNs;
    }

    public boolean isSpent(long nowNs) {
        return spentUntilNs > nowNs + burstNs;
    }

    public void spend(long nowNs) {
        spentUntilNs = Math.max(spentUntilNs, nowNs) + costNs;
    }

    /** Spends once if there is room, and says whether there was. */
    public boolean trySpend(long nowNs) {
        if (isSpent(nowNs)) {
            return false;
        }
        spend(nowNs);
        return true;
    }

    /** Adds to the last charge, for a request that turned out to cost more. */
    public void surcharge(long times) {
        spentUntilNs += costNs * times;
    }
}
