package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Limits a listener's requests while their answers come too late to help. Audio may be prompt all the while, if the queue is
 * on the way to the server, so a {@link Jam} does not show it.
 */
final class Ration {
    /** Soon enough to renew a cover. */
    private static final long HELP_EVERY_NS = Request.COVER_MS * Timing.MS * 3 / 4;

    /** Longer than the time between two pings. */
    private static final long REMEMBER_NS = 5 * Timing.SECOND;

    private static final long NEVER = Long.MAX_VALUE;

    private long slowSinceNs = NEVER;
    private long answerNs;
    private long untilNs;
    private long helpAtNs;

    /**
     * A ping has been answered. One slow answer may be a stall of the link, so it takes another to a later ping.
     *
     * @return whether that later ping is wanted now
     */
    boolean onAnswer(long askedNs, long nowNs) {
        if (nowNs - askedNs < Jam.SLOW_NS) {
            slowSinceNs = NEVER;
            untilNs = 0;
        } else if (slowSinceNs == NEVER) {
            slowSinceNs = nowNs;
            return true;
        } else if (askedNs >= slowSinceNs) {
            answerNs = nowNs - askedNs;
            untilNs = nowNs + REMEMBER_NS;
        }
        return false;
    }

    /** Whether a request for help may go now. It is then counted. */
    boolean trySpend(long nowNs) {
        if (nowNs < Math.min(untilNs, helpAtNs)) {
            return false;
        }
        helpAtNs = nowNs + HELP_EVERY_NS;
        return true;
    }

    /** The least time between repeats, which is 0 while answers are prompt. */
    long waitNs(long nowNs) {
        return nowNs < untilNs ? HELP_EVERY_NS : 0;
    }

    /** When a line that last pinged at this time may do so again. */
    long nextPingNs(long pingedNs) {
        return Math.min(untilNs, pingedNs + Math.min(answerNs, Timing.SECOND));
    }
}
