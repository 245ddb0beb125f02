package com.stagecast.relay.media.voice;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Chooses how many frames share a datagram: one while the server has time to spare, up to three as it fills, and up to
 * six under the network's {@link Ceiling} or in a {@link Surge}.
 */
final class Bundling {
    static final int MAX_FRAMES = 3;

    private static final double RAISE_ABOVE_LOAD = 0.7;
    /** Below this, a larger bundle has little to save. */
    private static final double RUSH_LOAD = 0.5;

    private static final double FULL_LOAD = 0.9;

    /** Listeners wait longer for a full server, also if it has died. So one hiccup must not make it say that it is. */
    private static final long FULL_AFTER_NS = 400 * Timing.MS;

    /** What the load must be expected to stay under, one step down. The distance to the other bound stops flapping. */
    private static final double EASE_BELOW_LOAD = 0.55;

    /** Long enough for the load to show the last step. */
    private static final long RAISE_AFTER_NS = 200 * Timing.MS;

    /** Longer than a pause for breath, in which any server is idle. */
    private static final long EASE_AFTER_NS = 3 * Timing.SECOND;

    /** What listeners are given to report on the largest bundles. */
    private static final long DRAIN_NS = Timing.SECOND;

    /** Covers are a crowd if, at their rate, they would outnumber the server's own listeners in this time. */
    private static final long TRICKLE_NS = 10 * Timing.SECOND;

    private static final long TRICKLE_AT_ONCE_NS = TRICKLE_NS / 50;
    private static final long CROWD_NS = Timing.SECOND;

    private final Env env;
    private final boolean forced;
    private final Counter gauge;
    private final Counter listeners;
    private final Counter overruns;
    private final Ceiling ceiling = new Ceiling();
    private final Surge surge = new Surge();
    private int frames;
    private int framesForCpu;
    private long deepestSinceNs;
    private double load;
    private long spareNs;
    private boolean exhausted;
    private long coversUntilNs;
    private long crowdUntilNs;
    private long raisedNs;
    private long tightNs;

    Bundling(Env env, VoiceOptions options) {
        this.env = env;
        forced = options.framesPerDatagram() > 0;
        gauge = env.counters().get("frames_per_datagram");
        listeners = env.counters().get("listeners");
        overruns = env.counters().get("network_overruns_total");
        framesForCpu = Math.max(1, options.framesPerDatagram());
        set(framesForCpu);
    }

    /** How many frames to wait for. */
    int frames() {
        return frames;
    }

    /** Whether larger bundles could still make up for a lag. */
    boolean hasReserve() {
        return frames < Ceiling.MOST_FRAMES;
    }

    /** Whether the listeners of a lost neighbour would put it behind for a moment. */
    boolean isTight() {
        return load > RAISE_ABOVE_LOAD;
    }

    /** A wave has waited much too long. */
    void onLate(long nowNs) {
        if (frames >= MAX_FRAMES) {
            raise(nowNs);
        }
    }

    /** More want to join than there is time for. Whatever a larger bundle saves is theirs. */
    void onRush(long nowNs) {
        if (load > RUSH_LOAD && (!forced || frames >= MAX_FRAMES)) {
            raise(nowNs);
        }
    }

    /** The surge ends at three frames, however small the bundles were before it. */
    private void raise(long nowNs) {
        framesForCpu = Math.max(framesForCpu, MAX_FRAMES);
        tightNs = nowNs;
        surge.onShortage(frames, nowNs);
        set(Math.max(frames, Math.max(framesForCpu, surge.frames())));
    }

    boolean isAtMost() {
        return forced || frames >= MAX_FRAMES;
    }

    /** Another server's listener has asked for cover. */
    void onCover(long nowNs) {
        var trickle = new Allowance.Rate(TRICKLE_NS / Math.max(1, listeners.value()), TRICKLE_AT_ONCE_NS);
        if (trickle.isSpent(coversUntilNs, nowNs)) {
            crowdUntilNs = nowNs + CROWD_NS;
        } else {
            coversUntilNs = trickle.spend(coversUntilNs, nowNs);
        }
    }

    /**
     * Whether the server is all but full with nothing more to gain by bundling, or still tight at two frames more. One that
     * covers a crowd says so at its first frame more, since its own listeners' covers would then topple the cell.
     */
    boolean isExhausted(long nowNs) {
        return exhausted || (nowNs < crowdUntilNs && surge.frames() > MAX_FRAMES);
    }

    /** The network has been sent too much. */
    void onOverrun(long nowNs) {
        if (ceiling.onOverrun(listeners.value(), frames, nowNs)) {
            overruns.increment();
        }
    }

    /** Whether the network has nothing more to gain by bundling. */
    boolean isDeepest(long nowNs) {
        return nowNs - deepestSinceNs >= DRAIN_NS;
    }

    void adapt(long nowNs) {
        load = env.load();
        boolean full = (!hasReserve() && load > FULL_LOAD) || (surge.frames() > MAX_FRAMES + 1 && isTight());
        spareNs = full ? spareNs : nowNs;
        exhausted = nowNs - spareNs >= FULL_AFTER_NS;
        surge.ease(load, nowNs);
        if (forced) {
            set(Math.max(framesForCpu, surge.frames()));
        } else {
            adaptToLoad(nowNs);
            set(Math.max(Math.max(framesForCpu, surge.frames()), ceiling.framesFor(listeners.value(), nowNs)));
            deepestSinceNs = frames == Ceiling.MOST_FRAMES ? deepestSinceNs : nowNs;
        }
    }

    private void adaptToLoad(long nowNs) {
        if (load > RAISE_ABOVE_LOAD && frames < MAX_FRAMES && nowNs - raisedNs >= RAISE_AFTER_NS) {
            framesForCpu = frames + 1;
            raisedNs = nowNs;
        }
        if (framesForCpu == 1 || load * frames >= EASE_BELOW_LOAD * (framesForCpu - 1)) {
            tightNs = nowNs;
        } else if (nowNs - tightNs >= EASE_AFTER_NS) {
            framesForCpu--;
            tightNs = nowNs;
        }
    }

    private void set(int newFrames) {
        frames = newFrames;
        gauge.set(frames);
    }
}
