package com.stagecast.relay.media.voice;

import com.stagecast.relay.protocol.wire.Timing;

/**
 * Bundles of up to six frames, for a server that is short of time, as when it takes a lost neighbour's listeners or a
 * stampede. They cost latency where the alternative costs frames, and last only while the smaller bundle would not fit.
 */
final class Surge {
    /** Long enough for the last step to show. */
    private static final long RAISE_AFTER_NS = 200 * Timing.MS;

    private static final long EASE_AFTER_NS = 500 * Timing.MS;

    /** What the load must be expected to stay under, one step down. */
    private static final double EASE_BELOW_LOAD = 0.95;

    private int frames;
    private long raisedNs;
    private long calmSinceNs;
    private double loadSum;
    private int loads;

    /** 0 unless there is a surge. */
    int frames() {
        return frames;
    }

    void onShortage(int framesNow, long nowNs) {
        startCalm(nowNs);
        if (nowNs - raisedNs >= RAISE_AFTER_NS) {
            frames = Math.min(Ceiling.MOST_FRAMES, framesNow + 1);
            raisedNs = nowNs;
        }
    }

    /** Goes by the mean load, since one reading is shorter than two rounds of large bundles. */
    void ease(double load, long nowNs) {
        loadSum += load;
        loads++;
        if (nowNs - calmSinceNs >= EASE_AFTER_NS) {
            if (loadSum / loads * frames < EASE_BELOW_LOAD * (frames - 1)) {
                frames = frames - 1 > Bundling.MAX_FRAMES ? frames - 1 : 0;
            }
            startCalm(nowNs);
        }
    }

    private void startCalm(long nowNs) {
        calmSinceNs = nowNs;
        loadSum = 0;
        loads = 0;
    }
}
