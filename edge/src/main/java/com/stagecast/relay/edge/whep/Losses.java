package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.rtp.Rtcp;
import com.stagecast.relay.media.voice.local.LocalListeners;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;

/** Tells from a player's reports whether its own path loses packets. */
final class Losses {
    /** A repeat that arrives hides the loss from the next reports too, so one report counts for several. */
    private static final long MEMORY_NS = 30 * Timing.SECOND;

    /** A path that loses more than one packet in this many is worse than a phone's is for long. */
    private static final int STRAINED_ONE_IN = 10;

    private final Env env;

    private long reported;
    private int lost;
    private boolean losesMuch;
    private boolean isSlow;
    private long lossyUntilNs = Long.MIN_VALUE;

    Losses(Env env) {
        this.env = env;
    }

    long lossyUntilNs() {
        return lossyUntilNs;
    }

    /** Whether the last report showed heavy loss, or a round trip too long for audio. */
    boolean isStrained() {
        return losesMuch || isSlow;
    }

    /** A player counts as lost the indexes that this server skipped, so a report that spans some is no evidence. */
    void onReport(Rtcp.Received report, long sent, long afterSkip) {
        long highest = sent + (short) (report.highest() - sent);
        if (reported >= afterSkip && highest > reported && highest <= sent) {
            long newlyLost = Math.clamp(report.lost() - lost, 0, highest - reported);
            env.counters().get("whep_reported_packets_total:due").add(highest - reported);
            env.counters().get("whep_reported_packets_total:lost").add(newlyLost);
            losesMuch = newlyLost * STRAINED_ONE_IN > highest - reported;
            lossyUntilNs = newlyLost > 0 ? env.nowNs() + MEMORY_NS : lossyUntilNs;
        }
        reported = Math.min(highest, sent);
        lost = report.lost();
        isSlow = report.roundTripNs(env.wallMs()) > LocalListeners.STRAINED_ROUND_TRIP_NS;
    }
}
