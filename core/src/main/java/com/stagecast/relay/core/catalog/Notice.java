package com.stagecast.relay.core.catalog;

/**
 * Marks a pending floor whose last holder talks on, up to a deadline that the brokers promise.
 *
 * @param fence the catalog version that announced the hand-off
 * @param opensAfterNs 0 until the deadline is fixed; then how long after reading this a broker may admit the successor
 */
public record Notice(long fence, long opensAfterNs) {
    public static final Notice NONE = new Notice(0, 0);

    public boolean isGiven() {
        return fence != 0;
    }

    public boolean isScheduled() {
        return opensAfterNs != 0;
    }
}
