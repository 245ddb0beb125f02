package com.stagecast.relay.control.registry.watch;

import com.stagecast.relay.core.census.Census;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.listen.SpeakerState;

/** A broker's unbroken run of roll calls, in one session. What it has said holds only while the run lasts. */
final class CallRun {
    final Link link;
    private final int session;
    private final long firstNs;
    private long lastNs;

    CallRun(Link link, long nowNs) {
        this.link = link;
        session = link.sessions();
        firstNs = nowNs;
        lastNs = nowNs;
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

    /** Whether its speakers have had the time to find the broker, and the broker to name them all. */
    boolean isSettled() {
        return lastNs >= lapseNs(firstNs, 1);
    }
}
