package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins the sources that follow each other under one grant. A source that is cut off goes on for a while after its successor has begun, and
 * what it then sends comes first in the order of frames, though not in time.
 */
final class Takeovers {
    /** A source that goes on for longer after a hole is still on air. */
    private static final long LONGEST_STRAY_NS = 2 * Timing.MAX_AGE_NS;

    private final Sink sink;
    /** The newest source's frames since its last hole, while they may yet turn out to be strays. */
    private final List<Frame> held = new ArrayList<>();

    private Spans ofEarlierMixers = new Spans();
    private Spans ofThisMixer = new Spans();
    private @Nullable Frame seen;
    private @Nullable Frame passed;

    interface Sink {
        /** {@code followsLoss} says that the file lacks something between the last frame and this one. */
        void onFrame(Frame frame, boolean followsLoss) throws IOException;
    }

    Takeovers(Sink sink) {
        this.sink = sink;
    }

    /** Takes frames in their order. Two mixers make the same sound, so of a mix only one frame is passed on for each moment. */
    void add(Frame frame, boolean isMix) throws IOException {
        boolean isNext = seen != null && Mark.before(frame).equals(Mark.of(seen));
        boolean followsLoss = !isNext && !Mark.before(frame).equals(Mark.NONE);
        boolean isSameGrant = seen != null && seen.grant() == frame.grant();
        boolean isSameSource = isNext || (seen != null && isSameSource(seen, frame));
        seen = frame;
        if (!isSameSource) {
            if (isSameGrant
                    && !held.isEmpty()
                    && (isMix || held.size() == 1)
                    && held.getFirst().captureNs() > frame.captureNs()) {
                held.clear();
                followsLoss = true;
            }
            flush();
            ofThisMixer.forEach(ofEarlierMixers::add);
            ofEarlierMixers = isSameGrant ? ofEarlierMixers : new Spans();
            ofThisMixer = new Spans();
        } else if (followsLoss
                || (!held.isEmpty() && frame.captureNs() - held.getFirst().captureNs() > LONGEST_STRAY_NS)) {
            flush();
        }
        if (isMix && ofEarlierMixers.contains(frame.captureNs() + frame.durationUs() * 500L)) {
            return;
        }
        if (isSameSource && (followsLoss || !held.isEmpty())) {
            held.add(frame);
        } else {
            pass(frame, followsLoss);
        }
    }

    /** Passes on what it holds, as it must after the last frame. */
    void flush() throws IOException {
        for (int i = 0; i < held.size(); i++) {
            pass(held.get(i), i == 0);
        }
        held.clear();
    }

    private void pass(Frame frame, boolean followsLoss) throws IOException {
        boolean leavesNoGap = passed != null
                && passed.grant() == frame.grant()
                && !isSameSource(passed, frame)
                && frame.captureNs() - endNs(passed) < frame.durationUs() * 1000L;
        ofThisMixer.add(frame.captureNs(), endNs(frame) + Timing.MS); // dates jitter a little
        passed = frame;
        sink.onFrame(frame, followsLoss && !leavesNoGap);
    }

    private static boolean isSameSource(Frame one, Frame other) {
        return one.grant() == other.grant() && one.sequence() / Checkpoint.STEP == other.sequence() / Checkpoint.STEP;
    }

    private static long endNs(Frame frame) {
        return frame.captureNs() + frame.durationUs() * 1000L;
    }
}
