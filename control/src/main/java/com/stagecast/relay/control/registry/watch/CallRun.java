package com.stagecast.relay.control.registry.watch;

import com.stagecast.relay.core.census.Census;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;

/** A broker's unbroken run of roll calls, in one session. What it has said holds only while the run lasts. */
final class CallRun {
    /** Beyond a round trip. */
    private static final long ASK_AGAIN_NS = 100 * Timing.MS;

    final Link link;
    private final int session;
    private final long firstNs;
    private long lastNs;
    private long recountedUpTo;
    private long askAtNs;

    CallRun(Link link, long nowNs) {
        this.link = link;
        session = link.sessions();
        firstNs = nowNs;
        lastNs = nowNs;
        askAtNs = nowNs;
    }

    /** When a name lapses whose next was promised in this many calls. */
    static long lapseNs(long namedNs, int callsToNext) {
        return namedNs + (long) callsToNext * Census.CHANCES * SpeakerState.ROLL_CALL_NS;
    }

    /** Takes a call, unless that begins another run. */
    boolean continuesWith(Link from, long nowNs) {
        boolean continues = from == link && from.sessions() == session && isCurrent(nowNs);
        lastNs = continues ? nowNs : lastNs;
        return continues;
    }

    boolean isCurrent(long nowNs) {
        return nowNs < lapseNs(lastNs, 1);
    }

    /** Whether its speakers have had the time to find the broker. */
    boolean isSettled() {
        return lastNs >= lapseNs(firstNs, 1);
    }

    /** Whether the broker has named them all. */
    boolean isRecounted() {
        return recountedUpTo == Census.Recounted.END;
    }

    /** When to ask for more of the recount with which a run begins, or {@code Long.MAX_VALUE} once that is whole. */
    long askAtNs() {
        return isRecounted() ? Long.MAX_VALUE : askAtNs;
    }

    void askForRecount(long nowNs) {
        askAtNs = nowNs + ASK_AGAIN_NS + (link.clock().isKnown() ? link.clock().rttNs() : 0);
        new Census(List.of(link))
                .add(new Census.Recount(firstNs, recountedUpTo))
                .finish();
    }

    /** What follows a lost datagram is asked for again. */
    void onRecounted(Census.Recounted span, long nowNs) {
        if (span.id() == firstNs) {
            recountedUpTo = span.after() <= recountedUpTo ? Math.max(recountedUpTo, span.upTo()) : recountedUpTo;
            askAtNs = span.endsBurst() ? nowNs : askAtNs;
        }
    }
}
