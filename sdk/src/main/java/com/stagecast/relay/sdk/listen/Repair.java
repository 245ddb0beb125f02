package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/** Asks for the frames of a hole: of one server, and once that has had time to answer, of another that plays. */
final class Repair {
    /** The datagram may only have been overtaken. */
    private static final long FIRST_ASK_NS = 4 * Timing.MS;

    /** A frame has little time left, so it is asked for steadily. A server that cannot bear that says that it is busy. */
    private static final long LONGEST_WAIT_NS = 30 * Timing.MS;

    private final Backoff backoff;
    private Mark after = Mark.NONE;
    private long sinceNs;
    private long askAtNs = Long.MAX_VALUE;

    Repair(Jam jam) {
        backoff = new Backoff(jam);
    }

    boolean isIdle() {
        return askAtNs == Long.MAX_VALUE;
    }

    /**
     * Returns when to call again.
     *
     * @param upTo the end of what is missing after the mark, or null if nothing is
     */
    long onTick(Mark mark, @Nullable Mark upTo, @Nullable Line first, @Nullable Line second, long nowNs) {
        if (upTo == null || first == null) {
            askAtNs = Long.MAX_VALUE;
        } else if (isIdle()) {
            begin(mark, nowNs);
            askAtNs = nowNs + FIRST_ASK_NS;
        } else if (nowNs >= askAtNs) {
            if (mark.isAfter(after)) {
                begin(mark, nowNs);
            }
            Request.Resend resend = new Request.Resend(mark, upTo);
            boolean busy = first.heard.isBusy(nowNs);
            if (!busy) {
                first.send(resend);
            }
            if (second != null && (busy || nowNs - sinceNs > 2 * first.rttNs()) && !second.heard.isBusy(nowNs)) {
                second.send(resend);
            }
            askAtNs = backoff.nextNs(first.rttNs() / 2, Math.max(first.rttNs() / 2, LONGEST_WAIT_NS), nowNs);
        }
        return askAtNs;
    }

    private void begin(Mark mark, long nowNs) {
        backoff.reset();
        after = mark;
        sinceNs = nowNs;
    }
}
