package com.stagecast.relay.media.voice.load;

import com.stagecast.relay.protocol.wire.Timing;

/** Puts an edge that sends on threads of its own under the server's one controller. Call it on the voice server's thread. */
public final class ThreadPace implements Tempo {
    /** Each thread reports at least once in this long, unless it has nothing to send. */
    private static final long ROUND_NS = 60 * Timing.MS;

    private final Pace pace;
    private double load;
    private double lastLoad;
    private long roundNs;

    public ThreadPace(Pace pace) {
        this.pace = pace;
    }

    @Override
    public int cycle() {
        return Math.max(pace.cycle(), Steps.cycle(pace.networkStep()));
    }

    @Override
    public int kept() {
        return pace.networkStep() == 0 ? pace.kept() : Math.min(pace.kept(), Steps.kept(pace.networkStep()));
    }

    /** Whether listeners should do without a second stream. */
    public boolean isBusy() {
        return pace.isBusyForEdges();
    }

    /** Whether native listeners report a full network, so that it matters how the edge's own fare. */
    public boolean isCongested() {
        return pace.isCongested();
    }

    /** A browser has been seated. */
    public void onJoin() {
        pace.onBrowserSeated();
    }

    /** A thread had audio to send for this share of the last moments, and some of it waited this long. */
    public void onReport(double share, long waitedNs) {
        pace.onWait(waitedNs);
        load = Math.max(load, share);
    }

    /** Of the busiest thread. */
    public double load(long nowNs) {
        if (nowNs - roundNs >= ROUND_NS) {
            roundNs = nowNs;
            lastLoad = load;
            load = 0;
        }
        return Math.max(load, lastLoad);
    }
}
