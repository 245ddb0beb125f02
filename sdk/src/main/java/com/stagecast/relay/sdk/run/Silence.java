package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.wire.Timing;

/** For how long questions have gone unanswered. */
class Silence {
    /** One question counts for this much silence at most. After that the client is only pausing between its tries. */
    private static final long EACH_QUESTION_NS = 500 * Timing.MS;

    /** Whoever was left alone for this long is judged afresh. */
    private static final long FORGET_AFTER_NS = 5 * Timing.SECOND;

    boolean hasAnswered;
    private boolean isAwaited;
    private long firstAskedNs;
    private long lastAskedNs;

    /** Its length at the last question. */
    private long countedNs;

    final void onAsked(long nowNs) {
        boolean goesOn = isAwaited && nowNs - lastAskedNs < FORGET_AFTER_NS;
        countedNs = goesOn ? lengthNs(nowNs) : 0;
        firstAskedNs = goesOn ? firstAskedNs : nowNs;
        lastAskedNs = nowNs;
        isAwaited = true;
    }

    final void onAnswered() {
        hasAnswered = true;
        isAwaited = false;
    }

    final long lengthNs(long nowNs) {
        return isAwaited ? countedNs + Math.min(nowNs - lastAskedNs, EACH_QUESTION_NS) : 0;
    }

    /** One that was silent already when another of its group answered says nothing about the group. */
    final boolean isNewsOf(Silence group, long nowNs) {
        return firstAskedNs >= (group.isAwaited ? group.firstAskedNs : nowNs);
    }
}
