package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.wire.Timing;

/** Notices when this server has stood still, so that requests which waited meanwhile are not taken for fresh ones. */
final class Stalls {
    private static final long STALL_NS = Timing.SECOND;

    /** Long enough to read a full socket buffer. */
    static final long BACKLOG_NS = 150 * Timing.MS;

    private final Pace pace;
    private long steppedNs;
    private long lateNs;
    private long backlogUntilNs;

    Stalls(Pace pace, long nowNs) {
        this.pace = pace;
        steppedNs = nowNs;
        lateNs = nowNs;
    }

    /** After a stall, what is in the socket may be from listeners who have long gone. Those who have not ask again. */
    boolean isReadingBacklog(long nowNs) {
        return nowNs - steppedNs > STALL_NS || nowNs < backlogUntilNs;
    }

    /** For how long it has neither stood still nor been behind. */
    long onTimeNs(long nowNs) {
        return Pace.isLate(nowNs - steppedNs) || pace.isBehind() ? 0 : nowNs - lateNs;
    }

    void step(long nowNs) {
        backlogUntilNs = nowNs - steppedNs > STALL_NS ? nowNs + BACKLOG_NS : backlogUntilNs;
        lateNs = nowNs - onTimeNs(nowNs);
        steppedNs = nowNs;
    }
}
