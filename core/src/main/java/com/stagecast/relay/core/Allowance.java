package com.stagecast.relay.core;

/** A limit on how often something may happen. Each time costs a stretch of time, and a burst may run that far ahead. */
public final class Allowance {
    private final Rate rate;
    private long spentUntilNs;

    /** The rule alone, for holders so numerous that each keeps only the time up to which it has spent. */
    public record Rate(long costNs, long burstNs) {
        public boolean isSpent(long spentUntilNs, long nowNs) {
            return spentUntilNs > nowNs + burstNs;
        }

        public long spend(long spentUntilNs, long nowNs) {
            return Math.max(spentUntilNs, nowNs) + costNs;
        }
    }

    public Allowance(long costNs, long burstNs) {
        rate = new Rate(costNs, burstNs);
    }

    public boolean isSpent(long nowNs) {
        return rate.isSpent(spentUntilNs, nowNs);
    }

    public void spend(long nowNs) {
        spentUntilNs = rate.spend(spentUntilNs, nowNs);
    }

    /** Takes the last spending back. */
    public void refund() {
        spentUntilNs -= rate.costNs();
    }

    /** Spends once if there is room, and says whether there was. */
    public boolean trySpend(long nowNs) {
        if (isSpent(nowNs)) {
            return false;
        }
        spend(nowNs);
        return true;
    }
}
