package com.stagecast.relay.media.stream;

import com.stagecast.relay.protocol.listen.Sequencer;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Lets a frame's better-dated copy go first. A lane that gets no credit from wall clocks makes its frames look older than
 * they are. Listeners get only one copy, so where that lane is the quicker, far ones would otherwise hear nothing.
 *
 * <p>No date is changed, since each broker has promised when its own copies expire.
 */
final class BetterCopy {
    /** How much later than last time the better copy may come. */
    private static final long JITTER_NS = 20 * Timing.MS;

    private final long[] newestGrant = new long[Lane.values().length];
    private final long[] newestSequence = new long[Lane.values().length];
    private final Queue<Held> held = new ArrayDeque<>(0);
    private final Sample sample = new Sample();
    private @Nullable Lane worse;
    private long waitNs;

    private record Held(Frame frame, long untilNs) {}

    /** The first copy of a frame, to which the second is compared. */
    private static final class Sample {
        @Nullable
        Lane lane;

        long grant;
        long sequence;
        long captureNs;
        long cameNs;

        void set(FrameHead frame, long nowNs) {
            lane = frame.lane();
            grant = frame.grant();
            sequence = frame.sequence();
            captureNs = frame.captureNs();
            cameNs = nowNs;
        }
    }

    /** Says whether the frame has been kept for {@link #poll}. */
    boolean holds(FrameBuffer frame, long nowNs) {
        int lane = frame.lane().ordinal();
        if (frame.isAfter(newestGrant[lane], newestSequence[lane])) {
            newestGrant[lane] = frame.grant();
            newestSequence[lane] = frame.sequence();
            compare(frame, nowNs);
        }
        return frame.lane() == worse
                && isAheadOfOtherLane(frame)
                && held.size() < Sequencer.MAX_WAITING
                && held.add(new Held(frame.toFrame(), nowNs + waitNs));
    }

    /** The next frame that has waited long enough. Usually the other lane has brought it meanwhile. */
    @Nullable
    Frame poll(long nowNs) {
        Held next = held.peek();
        if (next == null) {
            return null;
        }
        if (isAheadOfOtherLane(next.frame()) && next.frame().lane() == worse) {
            if (nowNs < next.untilNs()) {
                return null;
            }
            worse = null; // the better lane may have stopped, so nothing waits for it until it has shown otherwise
        }
        return held.remove().frame();
    }

    long dueNs() {
        return held.isEmpty() ? Long.MAX_VALUE : held.element().untilNs();
    }

    private void compare(FrameHead frame, long nowNs) {
        if (sample.lane != null && sample.lane != frame.lane() && frame.isAfter(sample.grant, sample.sequence - 1)) {
            if (!frame.isAfter(sample.grant, sample.sequence)) {
                choose(frame.lane(), frame.captureNs() - sample.captureNs, nowNs - sample.cameNs);
            }
            sample.lane = null;
        }
        if (sample.lane == null && isAheadOfOtherLane(frame)) {
            sample.set(frame, nowNs);
        }
    }

    /** A copy is worth waiting for if it looks younger when it comes, and by more than healthy clocks can differ. */
    private void choose(Lane second, long youngerNs, long laterNs) {
        boolean secondIsBetter = youngerNs - laterNs > Timing.WALL_SKEW_NS;
        worse = secondIsBetter ? sample.lane : -youngerNs > Timing.WALL_SKEW_NS ? second : null;
        waitNs = Math.min(LaneMerge.HOLD_NS, JITTER_NS + (secondIsBetter ? laterNs : -laterNs));
    }

    private boolean isAheadOfOtherLane(FrameHead frame) {
        int other = 1 - frame.lane().ordinal();
        return frame.isAfter(newestGrant[other], newestSequence[other]);
    }
}
