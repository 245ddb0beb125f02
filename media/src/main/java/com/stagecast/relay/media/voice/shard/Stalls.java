package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.media.voice.load.Pace;

/** Notices when this server has stood still, so that a report which waited meanwhile is not blamed on the network. */
final class Stalls {

    private final Pace pace;
    private long steppedNs;
    private long lateNs;

    Stalls(Pace pace, long nowNs) {
        this.pace = pace;
        steppedNs = nowNs;
        lateNs = nowNs;
    }

    /** For how long it has neither stood still nor been behind. */
    long onTimeNs(long nowNs) {
        return Pace.isLate(nowNs - steppedNs) || pace.isBehind() ? 0 : nowNs - lateNs;
    }

    void step(long nowNs) {
        lateNs = nowNs - onTimeNs(nowNs);
        steppedNs = nowNs;
    }
}
