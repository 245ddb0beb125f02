package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.source.Checkpoint;

/**
 * What a base holds beyond its whole steps: the second at which its source began, and whether it was given out while the registry
 * was away. Every node may forget such a base, and then its steps say nothing of its order. The source itself brings the stamp back.
 */
final class BaseStamp {
    /** 24 days, in a quarter of a step. */
    private static final long SECONDS = Checkpoint.STEP / 8;

    private BaseStamp() {}

    /** For a source that has this base so far, or 0. */
    static long of(long formerBase, boolean isUnfiled, long nowS) {
        long beganS = formerBase == 0 ? nowS % SECONDS : beganS(formerBase);
        return 2 * beganS + (isUnfiled ? 1 : 0);
    }

    /** Whether the first base's source is the later one, whatever their steps. */
    static boolean overrules(long base, long other, long nowS) {
        return base != 0 && (base % 2 == 1 || other % 2 == 1) && ageS(base, nowS) < ageS(other, nowS);
    }

    /** Another broker's clock may be in the next second. */
    private static long ageS(long base, long nowS) {
        return Math.floorMod(nowS + 1 - beganS(base), SECONDS);
    }

    private static long beganS(long base) {
        return base / 2 % SECONDS;
    }
}
