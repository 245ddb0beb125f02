package com.stagecast.relay.media.stream;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.listen.LateRivals;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Sequencer;
import com.stagecast.relay.protocol.listen.StuckMark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/** Makes one stream of a room's two lanes. The first copy wins unless a {@link BetterCopy} is due, and a hole waits a while for the other lane. */
public final class LaneMerge {
    /** Lanes may be 100 ms apart, and a hole shows as little as 2.5 ms after it was due. */
    public static final long HOLD_NS = 120 * Timing.MS;

    /** A frame is not held beyond this age, which leaves it time to reach a listener. */
    private static final long OLDEST_HELD_NS = 300 * Timing.MS;

    private static final long NOT_FED = Long.MAX_VALUE;

    private final Sequencer sequencer = new Sequencer();
    private final BetterCopy better = new BetterCopy();
    private final StuckMark stuck = new StuckMark();
    private final LateRivals lateRivals = new LateRivals();
    private final Counter firstOnA;
    private final Counter firstOnB;
    private final Counter copies;
    private final Counter fenced;
    private final Counter holes;
    private final long[] epochs = new long[Lane.values().length];
    private final long[] lastFrameNs = new long[Lane.values().length];
    private boolean afterOutage;
    private long fedSinceNs = NOT_FED;

    public LaneMerge(Counters counters) {
        firstOnA = counters.get("lane_first_total:a");
        firstOnB = counters.get("lane_first_total:b");
        copies = counters.dropped("second_copy");
        fenced = counters.dropped("fenced");
        holes = counters.get("holes_in_both_lanes_total");
    }

    /** Both lanes are out, or were not read in time, so what is missing before the next frame will come by neither. */
    public void onOutage() {
        afterOutage = true;
        fedSinceNs = NOT_FED;
    }

    /** The room's feed is alive. If it has brought nothing for a frame's whole life, the next frame is the start of a take. */
    public void onFed(long nowNs) {
        fedSinceNs = Math.min(fedSinceNs, nowNs);
        if (epochs[0] + epochs[1] == 0 && nowNs - fedSinceNs >= Timing.MAX_AGE_NS) {
            afterOutage = false;
            sequencer.expectStart();
        }
    }

    /** Says whether the frame's turn has come. If it has to wait, a copy is kept for {@link #poll}. */
    public boolean offer(FrameBuffer frame, long nowNs) {
        int lane = frame.lane().ordinal();
        if (frame.brokerEpoch() > epochs[lane]) {
            // A new broker has none of the earlier frames, and the other lane would have brought some by now.
            afterOutage |= epochs[lane] != 0 && nowNs - lastFrameNs[1 - lane] > HOLD_NS;
            epochs[lane] = frame.brokerEpoch();
        }
        lastFrameNs[lane] = nowNs;
        if (lateRivals.sent(frame)) {
            copies.increment();
            return false;
        }
        if (better.holds(frame, nowNs)) {
            return false;
        }
        Sequencer.Verdict passed = sequencer.pass(frame);
        count(frame.lane(), passed != null ? passed : enqueue(frame.toFrame(), nowNs));
        if (passed == Sequencer.Verdict.TAKEN) {
            lateRivals.onPlayed(frame);
        }
        return passed == Sequencer.Verdict.TAKEN;
    }

    /** The mark, if it keeps this frame out and the brokers should now be told. */
    public @Nullable Mark stuckAbove(FrameHead frame, long nowNs) {
        return sequencer.hasPassed(frame) && stuck.isToBeTold(sequencer.mark(), frame, nowNs) ? sequencer.mark() : null;
    }

    private void releaseHeld(long nowNs) {
        for (Frame frame = better.poll(nowNs); frame != null; frame = better.poll(nowNs)) {
            count(frame.lane(), enqueue(frame, nowNs));
        }
    }

    private Sequencer.Verdict enqueue(Frame frame, long nowNs) {
        long untilNs = afterOutage ? nowNs : Math.min(nowNs + HOLD_NS, frame.captureNs() + OLDEST_HELD_NS);
        return sequencer.offer(frame, Mark.before(frame), untilNs);
    }

    private void count(Lane lane, Sequencer.Verdict verdict) {
        Counter outcome = switch (verdict) {
            case TAKEN -> lane == Lane.A ? firstOnA : firstOnB;
            case COPY -> copies;
            case FENCED -> fenced;
        };
        outcome.increment();
        afterOutage &= outcome == copies || outcome == fenced;
    }

    public @Nullable Frame poll(long nowNs) {
        releaseHeld(nowNs);
        if (!sequencer.isReady(nowNs)) {
            return null;
        }
        Mark last = sequencer.mark();
        Frame frame = sequencer.poll(nowNs);
        if (frame == null) {
            return null;
        }
        if (!last.equals(Mark.NONE) && Mark.before(frame).isAfter(last)) {
            holes.increment();
        }
        lateRivals.onPlayed(frame);
        return frame;
    }

    public long dueNs() {
        return Math.min(better.dueNs(), sequencer.dueNs());
    }
}
