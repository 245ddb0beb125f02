package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Times a far listener's {@linkplain Request.Warn warnings} to its standby. A false one costs two frames at most, so it need not
 * wait as a request for cover does.
 */
final class Warnings {
    /** From this round trip on, the silences of a hand-off and of asking for cover can add up to over 500 ms. */
    private static final long LEAST_RTT_NS = 100 * Timing.MS;

    /** The promised 500 ms, less a margin for timers. */
    private static final long LONGEST_GAP_NS = Budgets.GAP_NS - 10 * Timing.MS;

    private static final long NEVER = Long.MAX_VALUE;

    private long warnedNs;

    static boolean isFar(Line standby) {
        return standby.clock.bestRttNs() > LEAST_RTT_NS;
    }

    /** Returns when to call again. */
    long step(Line server, Line standby, Gate gate, long nowNs) {
        if (standby.keys() == null || !server.heard.isPlaying(nowNs) || gate.isJammed()) {
            return NEVER;
        }
        long rttNs = standby.clock.bestRttNs();
        long lateNs = isFar(standby) && !server.heard.isBusy(nowNs) ? server.heard.lateNs() : NEVER;
        long lastChanceNs = lastChanceNs(gate, rttNs, nowNs);
        return Math.min(warnAt(lateNs, standby, gate, nowNs), warnAt(lastChanceNs, standby, gate, nowNs));
    }

    /** When a hand-off's silence has only a round trip left. */
    private static long lastChanceNs(Gate gate, long rttNs, long nowNs) {
        long sinceNs = gate.handoffSilentSinceNs();
        return sinceNs == NEVER || nowNs - sinceNs > LONGEST_GAP_NS ? NEVER : sinceNs + LONGEST_GAP_NS - rttNs;
    }

    private long warnAt(long atNs, Line standby, Gate gate, long nowNs) {
        if (warnedNs < atNs && atNs <= nowNs) {
            warnedNs = nowNs;
            standby.send(new Request.Warn(gate.mark()));
        }
        return atNs > nowNs ? atNs : NEVER;
    }
}
