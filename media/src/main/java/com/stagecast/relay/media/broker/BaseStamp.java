package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.source.Checkpoint;

/**
 * What a base holds beyond its whole steps: the second at which its source began, and whether it was given out while the registry
 * was away. Every node may forget such a base, and then its steps say nothing of its order. The source itself brings the stamp back.
 */
final class BaseStamp {
    /** 24 days, in a quarter of a step. */
    private static final long SECONDS = Checkpoint.STEP / 8;

    /** A stamp that is up to a day ahead comes from a clock that is ahead, and not from 23 days ago. */
    private static final long MOST_AHEAD_S = 24 * 60 * 60;

    private BaseStamp() {}

    /** For a source that has this base or stamp so far. */
    static long of(long former, boolean isUnfiled) {
        return 2 * beganS(former) + (isUnfiled ? 1 : 0);
    }

    /** For a new source. Whatever the clocks say, it did not begin before the one that it follows, which has this base, or 0. */
    static long after(long lastBase, long nowS, boolean trustsClock) {
        long now = 2 * Math.floorMod(nowS, SECONDS);
        return lastBase == 0 || (trustsClock && ageS(now, nowS) < ageS(lastBase, nowS)) ? now : lastBase;
    }

    /** Whether the first base's source is the later one, whatever their steps. */
    static boolean overrules(long base, long other, long nowS) {
        return base != 0 && (base % 2 == 1 || other % 2 == 1) && ageS(base, nowS) < ageS(other, nowS);
    }

    private static long ageS(long base, long nowS) {
        return Math.floorMod(nowS + MOST_AHEAD_S - beganS(base), SECONDS);
    }

    private static long beganS(long base) {
        return base / 2 % SECONDS;
    }
}
