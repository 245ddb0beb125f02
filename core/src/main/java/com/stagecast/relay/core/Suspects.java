package com.stagecast.relay.core;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The hosts whose credentials fail more often than they pass. Checking one is costly, so between them they get a trickle
 * of checks, and take no turn from anybody else. A crowd behind one address stays out of it, since most of its pass.
 */
public final class Suspects {
    private static final int SUSPECT_FROM = 32;

    /** So that a host that has mended its ways is soon clear. */
    private static final int MOST_DEBT = 2 * SUSPECT_FROM;

    private static final int MAX_HOSTS = 4096;

    private final Allowance trickle = new Allowance(Timing.SECOND / 500, 32 * Timing.MS);
    private final SequencedMap<Address, Integer> debts = new LinkedHashMap<>();

    /** Whether to check what this proved address shows. */
    public boolean admits(Address from, long nowNs) {
        return debts.getOrDefault(from.host(), 0) < SUSPECT_FROM || trickle.trySpend(nowNs);
    }

    public void onChecked(Address from, boolean passed) {
        Address host = from.host();
        if (passed) {
            debts.computeIfPresent(host, (_, debt) -> debt > 1 ? debt - 1 : null);
        } else {
            debts.putLast(host, Math.min(MOST_DEBT, debts.getOrDefault(host, 0) + 1));
        }
        if (debts.size() > MAX_HOSTS) {
            debts.pollFirstEntry();
        }
    }
}
