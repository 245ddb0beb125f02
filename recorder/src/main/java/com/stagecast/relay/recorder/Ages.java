package com.stagecast.relay.recorder;

import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.recorder.piece.Note;
import java.util.function.Consumer;

/** Notes by how much a tape's dates may be too early, as {@link Note.Age}s. */
final class Ages {
    /** Any backlog with which a source begins is over by then. */
    private static final long BEGINNING_US = 2 * Timing.MAX_AGE_NS / 1000;

    private final Consumer<Writer> keep;
    private final Writer note = new Writer();
    private Mark first = Mark.NONE;
    private long firstMediaUs;
    private long firstCaptureNs;
    private long firstAgeMs;
    private long lastAgeMs;

    Ages(Consumer<Writer> keep) {
        this.keep = keep;
    }

    /** Takes only frames that are newer than all before. */
    void onFrame(FrameBuffer frame, long ageMs) {
        long sinceFirstUs = frame.mediaUs() - firstMediaUs;
        if (frame.grant() != first.grant()
                || frame.sequence() / Checkpoint.STEP != first.sequence() / Checkpoint.STEP) {
            first = Mark.of(frame);
            firstMediaUs = frame.mediaUs();
            firstCaptureNs = frame.captureNs();
            noteFirst(ageMs);
        } else if (ageMs > lastAgeMs + Note.Age.RISE_MS) {
            keep.accept(Note.writeAge(note.clear(), Mark.of(frame), ageMs));
        } else if (sinceFirstUs > 0 && sinceFirstUs < BEGINNING_US) {
            // A later frame that comes quickly, with no step in the dates, shows that the first was old and not
            // misdated.
            long stepMs = Math.max(0, frame.captureNs() - firstCaptureNs - 1000 * sinceFirstUs) / Timing.MS;
            if (ageMs + stepMs < firstAgeMs - 1) {
                noteFirst(ageMs + stepMs);
            }
        }
        lastAgeMs = ageMs;
    }

    private void noteFirst(long ageMs) {
        firstAgeMs = Math.max(1, ageMs); // 0 would read as unknown
        keep.accept(Note.writeAge(note.clear(), first, firstAgeMs));
    }
}
