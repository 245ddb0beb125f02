package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.piece.Note;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a recording may lack. Nothing is missing between two frames whose sequence numbers follow each other, whatever the recorders
 * went through meanwhile. Any other time needs a {@link Proof}.
 */
final class Gaps {
    /** A room's last frame does not show that it was the last, so the moment after it must be watched too. */
    private static final long PAST_THE_END_MS = 20;
    /** A longer silence between two sources of one speaker is a pause. */
    private static final long LONGEST_TAKEOVER_MS = 500;
    /** Holes that are closer are listed as one, which bounds the list. */
    private static final long ONE_HOLE_WITHIN_MS = 1000;

    private final Recording recording;
    private final Spans unbroken = new Spans();
    private final Spans takeovers = new Spans();
    private final List<Loss> losses = new ArrayList<>();
    private @Nullable Frame last;
    private long lengthMs;
    private long unbrokenSinceMs;
    private long setbackMs;

    /** The frames that a hole has time for. Unless {@code isCounted}, the numbers do not say how many of those were sent. */
    private record Loss(long fromMs, long toMs, long frames, boolean isCounted) {}

    Gaps(Recording recording, long stopMs) {
        this.recording = recording;
        lengthMs = stopMs - recording.startedAtMs();
    }

    /** A time that came twice may have been watched only once. */
    void onSetback(Note.Setback setback) {
        setbackMs = Math.max(setbackMs, setback.byMs());
    }

    /** Frames come in their order, with those just after the stop. */
    void onFrame(Frame frame, boolean followsLoss) {
        long atMs = timeOf(frame);
        if (recording.toEnd()) { // a room goes on for as long as the call to end it waits
            lengthMs = Math.max(lengthMs, atMs);
        }
        if (last != null && last.grant() == frame.grant()) {
            if (last.sequence() + 1 == frame.sequence() || Takeovers.isSeamless(last, frame)) {
                last = frame;
                return;
            }
            if (!Takeovers.isSameSource(last, frame) && atMs - timeOf(last) < LONGEST_TAKEOVER_MS) {
                takeovers.add(timeOf(last), atMs);
            }
        }
        endUnbroken();
        unbrokenSinceMs = atMs;
        // A recording that is started later may begin in the middle of a take.
        if (followsLoss && (last != null || recording.fromCreation())) {
            long fromMs = last == null ? 0 : timeOf(last) + last.durationUs() / 1000;
            long skipped = mostLostBefore(frame);
            long toMs = Math.min(atMs, lengthMs);
            long frames = Math.clamp(Math.ceilDiv(1000 * (toMs - fromMs), frame.durationUs()), 1, skipped);
            losses.add(new Loss(fromMs, toMs, frames, skipped != Long.MAX_VALUE));
        }
        last = frame;
    }

    /** {@code Long.MAX_VALUE} if the numbers do not say. */
    private long mostLostBefore(Frame frame) {
        if (last == null || last.grant() != frame.grant() || frame.sequence() <= last.sequence() + 1) {
            return Long.MAX_VALUE;
        }
        // Each source has numbers of its own. One that follows a pause has lost no more than its timeline has room for.
        boolean followsPause =
                !Takeovers.isSameSource(last, frame) && timeOf(frame) - timeOf(last) >= LONGEST_TAKEOVER_MS;
        return followsPause
                ? Math.max(1, frame.mediaUs() / frame.durationUs())
                : frame.sequence() - last.sequence() - 1;
    }

    /** The frame is not Opus, so the file lacks it. */
    void onUnusable(Frame frame) {
        losses.add(new Loss(timeOf(frame), timeOf(frame) + frame.durationUs() / 1000, 1, true));
    }

    /** A turn whose beginning is lost is taken to have filled the time before it that nobody watched. */
    List<RecordingIndex.Hole> holes(Timeline timeline) {
        Spans known = known(timeline);
        List<RecordingIndex.Hole> holes = new ArrayList<>();
        for (Loss loss : losses) {
            if (loss.fromMs() >= lengthMs) {
                continue;
            }
            long frames = loss.isCounted() || loss.frames() == 1
                    ? loss.frames()
                    : Math.max(
                            1,
                            loss.frames()
                                    * known.lacking(loss.fromMs(), loss.toMs()).length()
                                    / (loss.toMs() - loss.fromMs()));
            RecordingIndex.Hole before =
                    !holes.isEmpty() && loss.fromMs() - holes.getLast().endMs() < ONE_HOLE_WITHIN_MS
                            ? holes.removeLast()
                            : new RecordingIndex.Hole(loss.fromMs(), loss.fromMs(), 0);
            holes.add(new RecordingIndex.Hole(
                    before.startMs(), Math.max(before.endMs(), loss.toMs()), before.frames() + frames));
        }
        return holes;
    }

    List<RecordingIndex.Span> unwatched(Timeline timeline) {
        List<RecordingIndex.Span> unknown = new ArrayList<>();
        known(timeline)
                .lacking(0, lengthMs + (recording.toEnd() ? PAST_THE_END_MS : 0))
                .forEach((fromMs, toMs) -> unknown.add(new RecordingIndex.Span(fromMs, toMs)));
        if (setbackMs > 0) {
            unknown.add(new RecordingIndex.Span(lengthMs, lengthMs + setbackMs));
        }
        return unknown;
    }

    private Spans known(Timeline timeline) {
        endUnbroken();
        Spans known = Proof.of(timeline, recording.startedAtMs(), takeovers);
        unbroken.forEach(known::add);
        return known;
    }

    private void endUnbroken() {
        if (last != null) {
            unbroken.add(unbrokenSinceMs, timeOf(last));
        }
    }

    private long timeOf(Frame frame) {
        return frame.captureNs() / Timing.MS - recording.startedAtMs();
    }
}
