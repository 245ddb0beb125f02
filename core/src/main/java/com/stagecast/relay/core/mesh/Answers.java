package com.stagecast.relay.core.mesh;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;

/** How regularly the other end of a link answers pings, which shows that the link works both ways. */
public final class Answers {
    /** A silence is remembered for one to two of these. It is longer than a restarted node takes to dial everybody. */
    public static final long MEMORY_NS = 3 * Timing.SECOND;

    private final Env env;
    private boolean any;
    private long lastNs;
    private long periodStartNs;
    private long longestNs;
    private long longestBeforeNs;

    Answers(Env env) {
        this.env = env;
    }

    public static boolean isRecent(long silentNs) {
        return silentNs < Link.DOWN_AFTER_NS;
    }

    /** How long ago the last one came, or {@code Long.MAX_VALUE} if none has. */
    public long silentNs() {
        return any ? env.nowNs() - lastNs : Long.MAX_VALUE;
    }

    /** The longest wait for one in the last few seconds, the present wait included. */
    public long longestSilenceNs() {
        return Math.max(silentNs(), Math.max(longestNs, longestBeforeNs));
    }

    void onAnswer() {
        long now = env.nowNs();
        if (!any || now - periodStartNs > MEMORY_NS) {
            periodStartNs = now;
            longestBeforeNs = longestNs;
            longestNs = 0;
        }
        longestNs = Math.max(longestNs, silentNs());
        lastNs = now;
        any = true;
    }
}
