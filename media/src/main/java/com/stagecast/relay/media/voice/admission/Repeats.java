package com.stagecast.relay.media.voice.admission;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/** How often each token has been shown here lately. One that is shown without end would take all the checks and seats. */
final class Repeats {
    /** A client that is refused tries again four times a second at most, and takes the servers in turn. */
    private static final Allowance.Rate RATE = new Allowance.Rate(250 * Timing.MS, 2 * Timing.SECOND);

    /** The one that was shown longest ago comes first. */
    private final Long2LongLinkedOpenHashMap spentUntilNs = new Long2LongLinkedOpenHashMap();

    /** Its signature is left out, since one token can have many. */
    static long keyOf(String token) {
        return Receipt.digest(
                token.substring(0, Math.max(0, token.lastIndexOf('.'))).trim());
    }

    boolean isSpent(long key, long nowNs) {
        return RATE.isSpent(spentUntilNs.get(key), nowNs);
    }

    /** Only for a token that is genuine, or a forger could use up another's. */
    boolean trySpend(long key, long nowNs) {
        if (isSpent(key, nowNs)) {
            return false;
        }
        spentUntilNs.putAndMoveToLast(key, RATE.spend(spentUntilNs.get(key), nowNs));
        return true;
    }

    void step(long nowNs) {
        while (!spentUntilNs.isEmpty() && spentUntilNs.get(spentUntilNs.firstLongKey()) <= nowNs) {
            spentUntilNs.removeFirstLong();
        }
    }
}
