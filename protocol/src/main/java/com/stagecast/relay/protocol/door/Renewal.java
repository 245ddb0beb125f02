package com.stagecast.relay.protocol.door;

import java.util.Arrays;

/** How long a receipt, a ticket or a pass lasts, and how often it is renewed. docs/tokens.md has the rule. */
public final class Renewal {
    /** After its last renewal. So somebody who is interrupted has at least three minutes to come back. */
    public static final long LIFE_MS = 300_000;

    /** A listener's renewal costs a signature, so 8,000 of them cost a server about 90 a second. */
    public static final long SOONEST_MS = 60_000;

    private Renewal() {}

    /** One to two minutes, by the receipt's signature, so that a crowd that joined together renews apart. */
    public static long intervalMs(byte[] receipt) {
        return SOONEST_MS + Math.floorMod((long) Arrays.hashCode(receipt), SOONEST_MS);
    }

    public static boolean hasLapsed(long renewedMs, long wallMs) {
        return wallMs - renewedMs > LIFE_MS;
    }
}
