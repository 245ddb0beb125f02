package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.piece.Note;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts a pause that an encoder's timestamps leave out where it was made. An edge takes the first frames after it for late ones, and only
 * then sets its dates forward. So frames that fell behind all at once are held, and share a step of the dates that follows.
 */
final class Pauses {
    /** An edge has made up its mind by then. */
    private static final long HELD_FOR_US = 3_000_000;

    private final Sink sink;
    private final List<Frame> held = new ArrayList<>();
    private long heldUs;
    private long firstAgeNs;
    private @Nullable Frame last;

    interface Sink {
        void onFrame(Frame frame, long ageNs) throws IOException;
    }

    Pauses(Sink sink) {
        this.sink = sink;
    }

    /** {@code ageNs} is 0 unless the frame has a {@link Note.Age}. */
    void add(Frame frame, long ageNs) throws IOException {
        Frame before = last != null && Takeovers.isSameSource(last, frame) ? last : null;
        last = frame;
        long stepNs = before == null
                ? 0
                : frame.captureNs() - before.captureNs() - 1000 * (frame.mediaUs() - before.mediaUs());
        if (stepNs > Note.Age.RISE_MS * Timing.MS) {
            release(Math.min(stepNs, firstAgeNs));
        } else if (before == null || ageNs > 0 || heldUs >= HELD_FOR_US) {
            flush();
        }
        if (!held.isEmpty() || (before != null && ageNs > 0)) {
            firstAgeNs = held.isEmpty() ? ageNs : firstAgeNs;
            held.add(frame);
            heldUs += frame.durationUs();
        } else {
            sink.onFrame(frame, ageNs);
        }
    }

    /** Passes on what it holds, as it must after the last frame. */
    void flush() throws IOException {
        release(0);
    }

    private void release(long laterNs) throws IOException {
        for (Frame frame : held) {
            sink.onFrame(Timeline.shifted(frame, laterNs), firstAgeNs - laterNs);
        }
        held.clear();
        heldUs = 0;
    }
}
